# A worker that stalled just before its receive emitted one old burst

- **Found by** an independent tester (a model), area: connectors (`stalled_worker_emits_old_burst`).
- **Symptom.** 100 of 100 datagrams left over 3 s late, from another external port.
- **Cause.** The test for a stale queue used a clock reading from before the stall, and the frames' arrival time one from after it.
- **Fix.** One reading, after the receive, serves both. See [the design](../stale-frames.md).
- **Test.** `WorkerTest.AStallJustBeforeTheReceiveMakesItsFramesStale`.
- **Cost.** None: the reading existed.
