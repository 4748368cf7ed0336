# A crash after a recovery detached the earlier audit trail

- **Found by** an independent tester (a model), area: output commit.
- **Symptom.** A node crashed between a recovery and its next complete snapshot. Afterwards 60 of 60 lookups of live connections named
  nobody ("gap from its start"), and a rolling restart spread that to all three nodes.
- **Cause.** `state/audit-cursor` has only the newest branch, so an older snapshot's position got no branch ID. The start recorded the
  replayed batches in the recovery's branch, in a span whose predecessor was unknown. That span began earlier than the right one, so it won.
- **Fix.** The writer takes the branch from the first replayed batch, if that has the snapshot's epoch. The reader completes an unknown predecessor
  from any later copy of the same branch, and follows that branch's ancestors to the one that has the batch. So trails that 0.3.0 has
  damaged answer again, and no format changes. The backfill copies a span that names a parent which the requester lacks.
- **Not chosen.** Taking the first replayed batch's branch whatever its epoch: after a clean restart it is a new branch that may have no span at all.
- **Tests.** `AuditFork.CopyWithoutAParentBranchDoesNotDetachTheEarlierTrail`, `AuditFork.ReplayedBatchesShowTheBranchOfTheirSnapshot`.
- **Cost.** None.
