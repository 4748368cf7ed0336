# Without a trail, full disks dropped the due events

- **Found by** the project's journal ([k93-export-at-least-once.md](k93-export-at-least-once.md)).
- **Symptom.** With `audit = false`, an unreachable collector and three full disks, a stop or a crash of all nodes dropped the due events. They were counted.
- **Cause.** `export-state` is replaced by a new file, which needs free space. Only the trail and `state/` had reserves.
- **Fix.** `ExportReserve` is two preallocated files. A save that fails for lack of space appends the batches that are not saved yet to one of them, so a snapshot's flush succeeds and costs only the new events.
  When that file is full, the events that are still due go to the other one. A start merges the current file into the saved state, and the next regular save empties it.
- **Tests.** `ExportOnFullDisk.WithoutATrailStopsKeepTheDueEvents` and `WithoutATrailACrashKeepsTheFlushedEvents`, on a real tmpfs, and `ExportDelivery.AnInterruptedWriteIntoTheReserveLosesNoEarlierRecord`.
  Three real nodes on full tmpfs volumes were also stopped twice, and in another run killed twice. Each run dropped 1,800 events at deeb0308, and none with the fix.
- **Cost.** Only with `audit = false`: 480 MiB of disk for each collector, and at most an eighth of the free space. The files are new, and an earlier release ignores them.
- **Remains.** A disk that never had 3.75 GiB free for each collector has a smaller reserve than the queue. The events beyond it are dropped and counted:
  `ExportOnFullDisk.ExpectedFailureWithoutATrailAStopDropsTheEventsThatExceedTheReserve`. [No fix exists](full-disks-delete-audit-records.md#why-the-rest-has-no-fix) for a backlog that exceeds the disk.
