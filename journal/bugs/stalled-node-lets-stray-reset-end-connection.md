# A stalled or lossy node let a stray RST end a connection

- **Found by** an independent tester (a model), area: core, with the script `stalled_or_lossy_node_lets_stray_reset_end_connection`. 0.5.0 has it too.
- **Symptom.** With ample room, 4 to 21 of 2,000 idle connections ended after a stray RST, while one worker stalled or one node's peer links lost 60%. The RST or its challenge ACK had expired there, or the ACK's report waited for a stalled thread.
- **Cause.** `LostReportDetector` counted only silence and restarts as failures, and only those of its peers.
- **Fix.** A node that is late for one lease in all has failed too, which is less than the 750 ms after which it drops a frame. The detector also watches its own node. A withdrawn node with a fault no longer counts as having reported.
- **Test.** `StaleRowTest.AChallengeAckThatExpiresAtAStalledWorkerEndsNothing` and the three tests after it.
- **Cost.** Scans while a node keeps being late, and the connections that were reset meanwhile keep their rows while there is room.

| Question | Choice |
| --- | --- |
| A count of dropped TCP frames in the heartbeat | Rejected. A stalled worker counts nothing until it runs again, and a port's own losses are not counted |
| Pin every RST of a late period | Rejected. One lossy link would pin all RSTs for as long as it lasts. Only an episode's first failure pins, for the segments that a stalled worker has emitted |
| Keep the pin of a node that has returned | Rejected for the same reason. Its reports cover what it emitted, not what it dropped. So a dropped challenge ACK is covered only while there is room, which is a [known issue](crash-loop-fills-the-table.md#a-dropped-challenge-ack) |
| When has a flickering node reported? | After 750 ms on time in all. Requiring them without a gap would keep its pins for as long as it flickers |
