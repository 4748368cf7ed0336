# Certain lookups had wrong start and end times

- **Found by** an independent tester (a model), area: audit trail.
- **Symptom.** With the release in a gap, 200 of 200 certain answers had a `released_at` that was 10 s late. Without replication, up to 6 of 500
  lookups at a first packet's millisecond were certain that nobody held the port.
- **Cause.** A holding ended at its block's next record, even across a gap. A node that runs alone emits before it seals the batch, whose seal gave the time.
- **Fix.** `released_at` is null if a gap lies within the holding. That includes a later release by the same subscriber, who may have
  released the block and taken it again. A node that runs alone stamps a batch with the last time at which it saw the batch empty. If that is more
  than 200 ms ago, the batch gets an error bound, since it may also have a release that is then early. The batches around it narrow
  that bound, so that only the time in which it was open is uncertain (`AuditFork.ABatchThatStayedOpenMakesOnlyThatPeriodUncertain`).
- **Not chosen.** Making packets wait for the seal: a stalled link thread would then stop new connections on a node that has no successor.
- **Tests.** `AuditFork.ReleaseTimeIsExactOnlyWithoutAGap`, `BatchTimeTest.WithoutReplicationABatchIsNotStampedAfterItsFirstPacket`.
- **Cost.** Without replication, one more read of the wall clock in each step of the link thread. A replicated group is unchanged.
