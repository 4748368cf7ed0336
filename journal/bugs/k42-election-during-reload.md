# K42: an election during a reload causes a fetch

**Found** in the project's journal.

**Symptom.** A cut of 60 ms as a reload began made the deposed primary fetch the state. A crash or a clean stop of another node then stopped service for 1.5 to 6 s.

**Cause.** The undo log had only rows, so a lost policy batch needed a snapshot. A stopping node waited for a fetch only if it was the last one with the state.

**Fix.** `PolicyUndo` keeps the replaced policy and the staged rules until the batch commits. The undo installs them between unlinking and linking the rows, and restores the rule
counters. A stopping voter also waits for the third node's fetch.

The first version subtracted the lost counts only up to the policy batch, so the rest were counted twice. The simulator found that.

Two policy batches in one lost tail, or a recovery's, still need a fetch. A crash during a fetch is a second failure: one node has the state, and nothing can commit until two do.

**Test.** `StateFetchTest.ADeposedPrimaryUndoesItsReloadInstead`, `StateFetchTest.AStoppingPrimaryWaitsForIt`,
`OperatorTaskTest.ALostPolicyBatchIsUndoneWithItsRuleCountersAndCanReturn`. In the script, 30 rounds cause no fetch, and the crash takes 21 ms.
`RejoinTest.AFetchingNodeDoesNotVoteByTheBatchesThatItHasLost` now loses two reloads, so that its node still fetches.

**Cost.** The primary keeps the old policy for up to 1 s more. A stop during a peer's fetch takes up to 20 s longer.
