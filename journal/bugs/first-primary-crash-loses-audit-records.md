# One crash after a clean stop lost allocations from all three audit trails

**Found by** an independent tester (a model), area core. Rank 1.

**Symptom.** The node that stopped last had allocated 20 blocks in uncommitted batches. At the next start it crashed between sending its snapshot and its first commit.
The replicas committed those batches, but no node's `lookup` named a holder of the 20 ports, and the gap was permanent.

**Cause.** A snapshot had the rows of uncommitted batches, but not their events. The only node with the events discarded them at its next fetch, since it could not know whether they had committed.

**Fix.** A node that can make a batch commit has the events of all uncommitted batches before it. If a snapshot's cut is uncommitted, its sender adds its audit cursor and the events of its undelivered batches.
The receiver holds them if they reach the position at which its own log starts, and records them with its first commit.

**Not chosen.** The returning node could record its held batches. But it has no proof that they committed, and its crash loses the first batches of its epoch, which leaves a gap anyway.

**Test.** `UncommittedTailTransferTest.TheReceiverRecordsTheTailOnceItCommits` and `TheEventsMayTakeSeveralChunks` fail without the fix. `first_primary_crash_loses_audit_records` found all 20 holders in 2 of 2 runs.

**Cost.** A flag in the snapshot request, and a new kind of chunk between nodes. No file format changes.
