# With `wait_for_disk` and two failed disks, a restarted node took all traffic and passed none

**Found by:** An independent tester (a model), in the area core.

**How it showed:** One of the two nodes restarted without a state, and replayed the primary's log from batch 1. It was `healthy`, and about 23,000 packets were lost in 7.5 s.

**Cause:** A node derived the durable batch only from what the disks report, and a failed disk reports nothing. So none of its rows was released.
[The withdrawal after a fetch](core-fetched-node-drops-traffic.md) did not apply, since it had loaded no snapshot.

**Fix:** Each heartbeat has its sender's durable batch, which a peer with the same log adopts.

**Test:** `DurabilityTest.ARestartedNodeLearnsTheDurableBatchWhileTwoDisksFail` fails without the fix. The tester's script loses no packet.

**Cost:** A heartbeat grows from 248 to 256 bytes.
