# The probes doubled the loss on saturated slow links

**Found by** an independent tester (a model), area `connectors`.

**Symptom.** With 40 Mbit/s on three links of 11.3, a segment lost 34 to 37%, and 0.3.0 lost 18 to 19%.

**Cause.** The [first guess](k69-congestion-outlasts-its-cause.md) was the full-size probes. Sending a quarter of them alone changed nothing: 33 to 35%. A neighbour log and a capture showed two more causes:

1. The first node with a verdict gave its address away, about 50 ms before the others had theirs, and got it back after 600 ms. Without that, the loss was 27%.
2. Every control frame was padded to 110 bytes, and 1,560 a second took 1.4 Mbit/s.

**Fix.** Each probe says whether both of its sender's paths fail. While one does, a newly impaired node waits up to 400 ms for the others' verdicts. A single faulty link adds no delay.
Probes and heartbeats have their own length, and an unchanged heartbeat is repeated ten times in its timeout. A standing queue or dropped tails suspend the extra probes, and an impaired path with a standing queue gets a quarter of the regular full-size ones.

**Tests.** Three alternating runs of the original case lost 19.2, 20.6 and 20.0%; 0.3.0 lost 18.9, 18.5 and 18.4%. `FullSizeLoss` has a queue and a policer at each load, and `measure_link_faults.py` has `test_congestion_of_all_links_moves_no_address`.

**Cost and limits.** One or two points remain on such a link. A policer has no queue to warn of its limit, so within 3.6 Mbit/s of it the traffic loses a few packets each time that the extra probes resume: under 0.2% in the simulation.
