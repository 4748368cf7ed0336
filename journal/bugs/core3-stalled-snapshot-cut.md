# A cold group's primary that sealed no batch was never replaced

**Found by:** An independent tester (a model), in the area core.

**How it showed:** The primary's `bulk` thread stalled inside `LogWriter::arm_cut`. No connection opened for the whole 10 s, and the status was
`protected`.

**Cause:** That thread held the lock that sealing needs. Every sealed batch was committed, so the replicas saw no lag. The late requests made the
primary `degraded`, but such a primary hands over only to a `healthy` peer, which a cold one never is.

**Fix:** The link task adds up the time for which it cannot take that lock, whoever holds it. After `worker_stall_timeout_ms` that is a fault of
the node, which the status names and which starts a handover.

**Test:** `SuccessorTest.AColdReplicaTakesOverWhileASnapshotCutBlocksTheLog`. In the tester's script the gap is now 497 ms, and 14 ms in its control.

**Cost:** None.
