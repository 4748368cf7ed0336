# The lost tail is up to two syncs

- **Found by** an independent tester (a model), area: output commit.
- **Symptom.** With syncs of 100 ms, 36 power losses lost 108 to 212 ms. The manual said 5 ms plus one sync.
- **Cause.** A batch that commits just after a sync has begun waits for that sync, and then for its own.
- **Fix.** None, and none was built. On a device that runs its flushes one after the other, no schedule does better: such a batch cannot join the running flush. Overlapping syncs
  would help on other devices, but need a thread and an open file for each, since Linux reports a write error to only one sync of an open file. The manual still promises one sync, so the bug is open.
- **Test.** `DiskLogWriterTest.ExpectedFailureABatchThatArrivesDuringASyncWaitsForTwo`.
