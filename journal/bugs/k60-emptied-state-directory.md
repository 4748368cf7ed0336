# An emptied `state/` counted as a current disk

- **Found by** an independent tester (a model), area: replication core and storage.
- **Symptom.** 15 s after an empty file system was mounted on a running node's `state/`, it had no file, and the status was `protected`.
- **Cause.** The open log file still synced. Only the next snapshot looked for missing files.
- **Fix.** The disk writer looks every 200 ms between snapshots. A missing snapshot or log makes the synced batch 0, and a full snapshot follows at once.
- **Test.** `DiskWriterTest.AnEmptiedDirectoryGetsANewSnapshotAtOnce`.
- **Cost.** Five directory listings a second.

The tester's script still passes after [the later fixes](directories-replaced-by-copies.md).
