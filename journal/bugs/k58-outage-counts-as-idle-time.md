# An outage counted as idle time

- **Found by** two independent testers (models), areas: replication core, and the record of clients' requests.
- **Symptom.** The primary lost its quorum for longer than a timeout. Afterwards all 2,025 active connections had expired.
- **Cause.** Only a new epoch rebased the group clock. A primary without a quorum stays in its epoch, so its clock and its sweeper ran on.
- **Fix.** The group clock has a limit, which each released batch moves to one read lease ahead. It stops there, and resumes from there. The limit needs no running thread, so it covers a pause
  of all nodes. It follows releases and not leases, since a primary whose only replica is fetching has a lease, yet cannot refresh a connection.
  A batch that follows a stop has the flag `kFollowsOutage`, so the audit trail takes the wall time that passed for downtime and not for a clock step.
- **Two mistakes of the first version,** both found by independent testers (models). It followed commits, so with `wait_for_disk` three hanging disks still expired every connection. And without
  replication it flagged a batch that is stamped with the time before the pause, so the jump in the next one was a clock step. `OutageMarker` now flags both, unless the wall clock did step.
- **Tests.** `BatchTimeTest.TheBatchWhoseStampJumpsAfterAPauseFollowsAnOutage`, `OutageTest` and `DiskOutageTest` in the simulator, `GroupClockTest`, and `OperationsAudit.OutageWithinOneEpochIsNoClockStep`.
- **Cost.** Two more loads from one cache line for each burst on the primary. An outage still counts for up to 563 ms, about as long as steady packets pass.
