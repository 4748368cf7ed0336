# A stalled `reset-scan` thread cost an election

- **Found by** the simulator (seed 731005805, on a build that was not kept), and traced by a model, area: group.
- **Symptom.** A packet took 29 ms, where a handover allows 23.
- **Cause.** The scan held `operator_mutex_`, which `LogWriter::stop()` needs. The primary saw the stall and began a handover that it could not finish, so the replicas elected after the commit timeout.
- **Fix.** The scan is a burst of the `WorkerGate`, like a worker's, and holds only a mutex that the link task never takes. The epoch ends without it, and the undo waits for it.
- **What stays.** The former primary can replay nothing while that thread may write a row, so it withdraws, and can lose the packets that it holds, like a replica with a stalled worker. It could not replay before either.
  The `operator` thread still runs its inputs under `operator_mutex_`: some run within its own `WorkerPause`, which a burst cannot. A stall within one of them still costs an election.
- **Checker.** It demanded a lossless switchover of that node too, which the stalled writer makes impossible. If the stall is seen to be within the burst, the node's own packets now have a stalled worker's bound. The other nodes' bound is unchanged.
  A long stall of `reset-scan` now comes with scans, so it hits the burst in more seeds.
- **Test.** `LatentStallTest.APrimaryWhoseResetScanStallsInItsBurstHandsOverWithoutAnElection` and `OperatorTaskTest.AnEpochEndsDuringAScanAndTheUndoWaitsForIt`.
  With `operator_mutex_` put back into the scan, the first measured 21 ms without a commit instead of at most 4, and seed 2365 failed under the changed checker.
- **Cost.** None on the packet path.
