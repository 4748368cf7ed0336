# An I/O error at a start discarded an intact state

**Found by** an independent tester (a model), area operator. Rank 2.

**Symptom.** With `fsync` failing for the first 2 s of its start, a node without replication began an empty group. It lost 21,199 connections, bound 817 ports twice and replaced its files.
Three nodes with that fault reported that they were empty.

**Cause.** Reading a state file first syncs it, and the loader took every error for corruption.

**Fix.** A file that cannot be synced still loads, but the disk does not count until it has a new snapshot. If a read error leaves a node without replication with no state, it exits with 1.

**Tests.** `DiskStoreTest.FilesThatCannotBeSyncedLoadButDoNotCountAsSynced` and `OperationsSingleNode.ANodeWithoutReplicationDoesNotReplaceAStateThatItCannotRead`. The latter fails without the exit.

**Limit.** In a group, a disk that cannot be read counts as a corrupt one, so that the other two resume.
