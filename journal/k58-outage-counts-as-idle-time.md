# An outage counted as idle time

- **Found by** two independent testers (models), areas: replication core, and the record of clients' requests.
- **Symptom.** The primary lost its quorum for longer than a timeout. Afterwards all 2,025 active connections had expired.
- **Cause.** Only a new epoch rebased the group clock. A primary without a quorum stays in its epoch, so its clock and its sweeper ran on.
- **Fix.** The group clock has a limit, which each commit moves to one read lease ahead. It stops there, and resumes from there. The limit needs no running thread, so it covers a pause
  of all nodes. It follows commits and not leases, since a primary whose only replica is fetching has a lease, yet cannot refresh a connection.
  A batch that follows a stop has the flag `kFollowsOutage`, so the audit trail takes the wall time that passed for downtime and not for a clock step.
- **Tests.** `OutageTest` in the simulator, `GroupClockTest`, and `OperationsAudit.OutageWithinOneEpochIsNoClockStep`.
- **Cost.** Two more loads from one cache line for each burst on the primary. An outage still counts for up to 563 ms, about as long as steady packets pass.
