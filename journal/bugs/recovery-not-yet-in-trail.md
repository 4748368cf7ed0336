# The status was `protected` before any trail had the recovery

- **Found by** CI, under ThreadSanitizer: `OperationsPowerLoss.LookupNamesASpareBlocksSubscriberOnlyForTheLostTail`.
- **Symptom.** Just after a recovery, a lookup in the lost tail said that the trail ends earlier, and did not name the spare block's subscriber.
- **Cause** (from the log and the code). Nodes that fetch no snapshot counted as having the whole trail, while the recovery's batch waited for the next write, up to
  200 ms later. `lookup` waits only for times of the last 2.5 s, which hid that unless the restart was slow.
- **Fix.** A recovery's batch is written at once, and the trail counts as incomplete until it is stored and the peers have been asked.
- **Test.** `AuditFork.ATrailIsIncompleteUntilItHasStoredARecovery`.
- **Cost.** After a recovery, `protected` waits for one backfill pass.
