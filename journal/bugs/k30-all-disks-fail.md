# K30: a short fault of all disks cost twice its length, or 11 s

- **Found by** the project's own fault suite (`dependency-hot`, the fault `full_disk`), and traced by a model.
- **Symptom.** A fault of all three disks for 1.2 s cost 2.2 s, and 11 s on a busy host.
- **Cause.** A failed write discarded its batches and paused the log. So nothing was durable until two nodes had scanned and written a snapshot. The disk was tested only every 200 ms, and after a failed snapshot for up to 5 s not at all.
- **Fix.** The batches wait in memory, and the log continues in a new file with the failed write. The disk is tested every 10 ms at first. Only snapshots back off, from their second failure.
  A backlog whose write fails again is discarded, since it would use up the space that a snapshot needs.
- **Test.** `DiskErrorTest.TheLogResumesPromptlyAndWithoutASnapshot`, `DiskWriterTest.TheLogContinuesWhileAFailedSnapshotWaitsForItsRetry` and `DiskWriterTest.ABacklogWhoseWriteFailsTwiceIsLeftToASnapshot`.
  `DiskErrorTest.TheBacklogIsWrittenOnceTheDiskReturns` now waits for the error to clear, which the snapshot does after the log is durable again.
- **Result.** One run at the reference load: 1,421 ms, and no packet was lost outside the outages. The 1,809 lost packets had waited for longer than the hold limit of 750 ms.
  The bench still fails that run, since it allows 1,000 ms and the fault alone lasts 1,200. The whole suite was not repeated.
- **Cost.** Memory for the backlog while the disk fails: 40 MB for that fault.
