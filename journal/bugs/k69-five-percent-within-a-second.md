# K69: a loss of 5% took up to 1.5 s to move the traffic

**Found by** an independent tester (a model), area `connectors`, and left open by [the last fix](k69-loss-of-large-frames.md).

**Symptom.** A link that lost 5% of its large frames kept its traffic for over a second in some runs.

**Cause.** With 25 full-size probes a second, the first loss alone took 800 ms on average. The loss test gave up if small probes were lost too, and a segment waited 300 ms more after it.

**Fix.** A segment's or routed link gets 300 full-size probes a second. The tunnel needs no more, since a gap in its traffic's sequence numbers starts the loss test.

A test sends trains of eight, and counts only a lost probe that a later one of its train follows. A queue or a policer drops the tail instead, so the test's own load is no evidence.
A segment's 300 ms now run from the first loss, and the first lost ARP probe decides which end of a trunk is at fault.

A first version took any four dropped tails in eight trains for a policer. At 10% loss, one of 1,000 simulated runs then missed 800 ms. The tails must now outnumber the gaps by four.

**Tests.** `FullSizeLoss.FindsALossOfFivePercentOrMoreWithin800Ms` requires all of 1,000 runs, where the earlier test required 550 within a second. `measure_link_faults.py` has 40 new cases with 5% loss.

**Cost and limits.** An idle link carries 3.6 Mbit/s of full-size probes in each direction, not 1.2 on a segment or 0.3 for each router. The bound is statistical, and does not hold while the
[extra probes yield](k69-probes-on-a-saturated-link.md). Some threshold must remain, or ordinary loss would move the traffic: `slight_loss_keeps_traffic`.
