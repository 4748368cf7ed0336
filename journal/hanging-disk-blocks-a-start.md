# One disk whose syncs hang kept a stopped group down

**Found by** an independent tester (a model), area operator. Rank 2. With 0.3.0 the group was down too, but `ftnat recover` worked.

**Symptom.** After a clean stop of the group, that node stayed in its load. The other two waited for it, and `recover` refused for the same reason.

**Cause.** Reading a state file first syncs it, with no timeout.

**Fix.** That sync runs on a thread of its own. After 10 s, plus the time that the file takes at 20 MB/s, it counts as [a failed one](sync-error-discards-a-state.md). Until it returns, further such syncs
and each change of the directory fail at once. So the node loads its state, starts as after a crash, and migrates in memory.

**Test.** `HangingDiskTest.FilesAreReadButTheDirectoryFailsUntilTheSyncReturns` hangs without the timeout. On real processes the group resumed after 10.1 s with every connection, and after 10.3 s in an upgrade from 0.3.0.

**Cost.** A thread for each file that is read.

**Later finds,** by an independent tester (a model), area core. Another, area operator, found the first too.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A regression: two disks stalled for 12 s at a start, both nodes gave up their clean stops, and the group needed `ftnat recover` | The timeout failed `take_clean_stop`, and nothing retried it | The timeout expires only while both peers send heartbeats, and so have loaded. Otherwise the node waits for its disk | `HangingDiskTest.ASyncIsAwaitedWhileItsTimeoutMayNotExpire`, and the testers' scripts for the heartbeats |
| A hanging disk without `state/` still blocked the start | `create_private_directory` synced the parent with no timeout | The sync after that directory's creation has the timeout too | `HangingDiskTest.AMissingDirectoryIsOpened` |
| So did one in an upgrade with a collector | `repeat_migrated_events` synced a file with no timeout | A migration in memory no longer writes `export-state.migrated` | `ExportDelivery.AMigrationInMemoryWritesNoFile` |

**Not covered.** A disk whose reads hang, or whose syncs begin to hang between the read and the removal of `clean-stop`, still holds up the load. `tests/known_bugs/hanging_reads_block_start` shows the first.
