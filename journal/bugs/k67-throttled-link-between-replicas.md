# A throttled link between the replicas was `protected`

**Found by:** An independent tester (a model), who read the fix of [k67](k67-link-between-replicas.md).

**How it showed:** That link had 4 Mbit/s, at 10,000 new connections a second. The status was `protected`, and after the primary's crash 0 of
80,000 new connections opened.

**Cause:** 15 kB/s of probes say nothing about the log's rate.

**Fix:** Each replica paces probes to the other at 5/4 of the rate at which it receives the log (`RateProbe`), and reports the link when one
has waited for a peer timeout. The train then stops until the queue is empty, so that a takeover finds little ahead of it. Short bursts were
not built: by calculation, the tester's bucket of 32 kB would have passed 100 ms of log in time. A copy of the whole log was not built either,
since it doubles each replica's peer traffic.

**Test:** `PeerLinkTest.ALinkBetweenTheReplicasThatIsSlowerThanTheLogIsNoProtection`. The tester's script gave `degraded` at 2, 4, 7 and 10 Mbit/s.
At 20 Mbit/s and 1 Gbit/s it gave `protected`, and a gap of 0.01 s after the crash.

**Cost:** 5/4 of a slow log's bytes in each direction between the replicas, and a quarter of a fast one's.

**A regression of the first version:** A replica's port of 24 Mbit/s carried a log of 11 Mbit/s, but not the probes beside it, so the group was `degraded`. A train now
ends without a verdict once its receiver reports that the log is late (`PeerLinkTest.AReplicaWhoseLogIsLateGetsNoTrain`). And a link counts as slow only if fewer
bytes passed than the log has, so the script's 10 Mbit/s is `protected` again, with a gap of 0.07 s.

That was not enough when all three ports were shaped, as an independent tester (a model) showed. Their queues overflowed before the log was 6 ms late, so at 30 Mbit/s
only 8 of 95 samples were `protected`, and at 16 Mbit/s the epoch rose by 51 in 10 s. The probes now also yield to a standing queue of 1 ms in the heartbeats' round trip
(`QueueDetector`), and resume with a ramp. At 30 Mbit/s 95 of 95 samples are then `protected`. At 16 Mbit/s, which the log fills, 64 of 94 are, against 74 of 94 without
the probes, and there is no election. The price is that a jittery path to the primary postpones the test.
