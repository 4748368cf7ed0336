# A recovery ignored a fetching node's newer disk

**Found by:** An independent tester (a model), in the area restart.

**How it showed:** The primary crashed while a replica fetched. `ftnat recover` elected the third node's old state, and lost 99,000 of 100,000
connections.

**Cause:** Only states in memory were compared, and a fetch clears the memory first.

**Fix:** A fetching node keeps announcing the committed part of the state that it discarded. If no state in memory covers it, that node destroys its
`Node` and constructs another, which loads the disk. Its heartbeats announce that first, so no recovery runs without it meanwhile, and the command
repeats its request after the load. Loading beside the running tasks was not built: it would be a second way to load, for the log, the disk writers
and the audit trail. A first fix only refused, and named the node to restart. For 500 ms after its primary's crash, a fetching node also made the
command say "nothing to recover"; only a primary that answers does now.

**Test:** `HistoryTest.ARecoveryLoadsTheNewerDiskOfAFetchingNode` and `OperationsRecoverFromDisk.TheFetchingNodeLoadsItsDiskAndWins`. In the tester's
script the command succeeds, and 0 of 100,291 connections are lost.

**Cost:** The time of one load, during which that node has no admin socket.

**A regression:** While a recovery waited for [a peer that had just fallen silent](core-recovery-omits-paused-node.md), the request saw no source, and refused if no node had
a state in memory. CI found that. Any announced state now counts (`HistoryTest.ARecoveryLoadsAFetchingNodesDiskIfNoNodeHasAStateInMemory`).
