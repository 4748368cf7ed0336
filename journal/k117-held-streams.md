# K117: one hairpinned or fragmented stream gets others' connections refused

**Found by** an independent tester (a model), area `leads`.

**Symptom.** With 200,000 hairpinned packets a second and 10 ms between the nodes, other subscribers lost 718 to 863 of 1,000 new connections.

**Cause.** The `LoadShedder` took a packet with a steady row as not held. So the stream that filled the hold queue had no weight, and the full queue refused every opening.

**Fix.** Hairpins, outbound packets that leave as fragments, and any packet behind a held frame of its flow count as held. That left 2 of 1,000 refused, since one
burst can fill the eighth of the queue between the two thresholds. The threshold for heavy sources now includes the burst.

**Tests.** `LoadShedding.AHairpinStreamThatFillsTheHoldQueue`, `AStreamThatTheNatFragmentsFillsTheHoldQueue` and `SteadyPacketsBehindAFewOversizedOnesFillTheHoldQueue` fail without the fix.
The tester's script, its variant with fragments and its control lost nothing of the other subscribers.

**Cost.** The stream loses its own packets instead: 43% in that script.
