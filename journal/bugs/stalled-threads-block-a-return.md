# A stalled thread blocked a node's return or its commands, undetected

- **Found by** a model, areas: a node's return, and operator (K21). Scripts: `stalled_stream_blocks_return`, `stalled_accept_thread_blocks_commands` and `stalled_worker_keeps_transfer_permit` in `tests/known_bugs`.
- **Symptom.** With a stalled `bulk-stream` thread on the primary, a fetch never ended. With a stalled `peer-accept` thread, commands on the replicas failed while the status said `protected`.
  A fleet's member with a stalled worker kept the other members of its machine from fetching.
- **Cause.** A peer's request passes four kinds of thread, and only the `BulkServer`'s was watched. A stalled `SnapshotSender` was missed too. The member took its machine's permit before it paused its workers, and renewed it while it waited for them.
- **Fix.** `BulkServer::find_stall` watches all four, so the node gives up the primary's role after 1 s plus `worker_stall_timeout_ms`. A stream counts only within a scan: it has a low priority, and at any other point the receiver
  misses a chunk and fetches again with one stream. The fetcher asks for the permit only once its workers are paused.
- **Test.** `LatentStallTest.APrimaryWhoseStreamStallsInItsScanHandsOverAndTheFetchEnds`, `SnapshotTransferTest.ReportsAStallOfTheAcceptorOrOfOneSender`, `TransferBudgetTest.AFetchTakesNoLockWhileAWorkerIsStalled`, and the three scripts.
- **Cost.** Two idle threads wake ten times a second. A member's workers are paused while it waits for the permit, when it has no state to forward with.
