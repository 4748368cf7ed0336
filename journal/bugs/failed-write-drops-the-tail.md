# A failed write dropped a replica's tail, and left a gap in its log

- **Found by** a model, area: recovery, by reading.
- **Symptom.** After a power loss, a replica's first write of its log has the tail that it took from the winner. If that write failed, the disk counted for nothing until a snapshot, and a second power loss found that state not intact.
- **Cause.** `DiskLogWriter` put only the later batches back into its queue.
- **Fix.** It puts the tail back too.
- **Test.** `DiskLogWriterTest.AFailedWriteOfATailIsRepeatedWithThatTail`, seen failing first.
- **Cost.** The tail stays in memory while the log is paused.
