# After a recovery by two nodes, exported allocations get no release

- **Found by** a model, in the [review of the limits](../limits-of-0.5.1.md). It is a part of K26.
- **Symptom.** The replicas' disks are slow, all three nodes lose power, and the replicas recover without the primary. 50 of 50 exported allocations had no release 20 s after the next block's. With the primary, none.
- **Cause.** An event leaves once the primary's own trail has synced it.
- **Suggested fix** (untested). Also wait until two disks have its batch. The export would then stop, or still have this bug, while two disks fail.
- **Open.** `tests/known_bugs/recovery_omits_exported_releases`.
