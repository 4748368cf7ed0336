# K75 again: commands hung while the primary's `operator` thread was stalled

- **Found by** an independent tester (a model), as a remainder of [K75](k75-stalled-threads.md).
- **Symptom.** `reload` and `connections --end` hung, and the group stayed `protected`. A stalled `bulk` thread did the same to forwarded commands.
- **Cause.** Nothing watched these threads outside a worker pause, and a command waited for its future without a limit.
- **Fix.** The link task samples their steps, and the CPU time of `operator` and of the compilation that it waits for. One second plus `worker_stall_timeout_ms` without progress is an
  impairment, so the primary hands over. Its waiting commands then run on the successor, or fail after 5 s if there is none. An abandoned request is bound to its epoch, so it undoes no later one.
- **Not chosen.** A fault, as for `dispatch`: that withdraws the node, and would stop the traffic of one that runs alone.
- **Tests.** `OperationsOperatorStall.*`, `LatentStallTest.APrimaryThatCannotRunCommandsHandsOver`, `OperatorTaskTest.AStallReleasesItsClientsAndALongStepIsNoStall`.
  The simulator now allows one switchover for a long stall of either task.
- **Cost.** One `clock_gettime` for each check of the node's condition.
- **Checked.** The reload and the forwarded termination of `OperationsOperatorStall` fail with b039deb's program, and the other two tests fail when the detection is removed.
  The three scripts that first showed K75 pass too.
