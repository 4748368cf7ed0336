# K117: one hairpinned or fragmented stream gets others' connections refused

**Found by** an independent tester (a model), area `leads`.

**Symptom.** With 200,000 hairpinned packets a second and 10 ms between the nodes, other subscribers lost 718 to 863 of 1,000 new connections.

**Cause.** The `LoadShedder` took a packet with a steady row as not held. So the stream that filled the hold queue had no weight, and the full queue refused every opening.

**Fix.** Hairpins, outbound packets that leave as fragments, and any packet behind a held frame of its flow count as held.

**Regressions of that fix,** found by an independent tester (a model), area `packets`. Such a stream was dropped as soon as the queue was 5/8 full, so it lost packets in a burst, a switchover or a false alarm,
and a subscriber with many of them lost steady packets too. Now a heavy connection loses only packets that would be held, and only once the congestion has outlasted the port's buffers without draining, or the queue
would overflow. Meanwhile it causes no refusal of openings. Dropping only at the overflow failed five tests, since the port then overflows first. `ABurstThatFillsTheHoldQueueLosesNothing` and
`ASubscriberWithManyHeldStreamsKeepsItsSteadyPackets` cover this.

**Tests.** `LoadShedding.AHairpinStreamThatFillsTheHoldQueue`, `AStreamThatTheNatFragmentsFillsTheHoldQueue` and `SteadyPacketsBehindAFewOversizedOnesFillTheHoldQueue` fail without the fix.
The tester's script, its variant with fragments and its control lost nothing of the other subscribers.

**Cost.** The stream loses its own packets instead: about half in that script.

## A slow switchover

**Symptom.** With 45,000 packets a second and 10 ms between the nodes, switchovers on an overloaded host lost 0, 2,669, 278 and 0 packets. Before any of these changes they lost 287 and 1,548.

**Cause.** Once answers are 20 ms overdue, a worker receives again so that steady packets pass, and the stream overflowed the hold queue.

**Fix.** Frames beyond the queue's capacity become copies, up to 32 MiB or 32,768 frames for each worker, and get a buffer again at their release. While answers are overdue, new connections are refused and
heavy streams dropped only once 7/8 of that is used. So a stream of 45,000 full-size packets a second fits for about 0.4 s more. No bounded queue holds every stream for the whole hold limit.

**Tests.** `LoadShedding.AHeldStreamLosesNothingWhileAnswersAreOverdue` and `OverdueAnswersCauseNoRefusal` fail without the fix, and `AStreamThatFillsTheOverflowLosesOnlyItsOwnPackets` shows the bound.
The simulated port took the release of a copied frame's buffer for a refusal. It now checks the copy when it leaves, with the original's time, epoch and policy.

**Cost.** About 45 MB for each worker during such an outage, by calculation. A third of that stays allocated.
