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
A timeout for reads was not built, because it would trade this wait for lost data. After a sync's timeout the node has still read its state, and its peers compare it with theirs. After a read's timeout
nobody knows what the disk has. If that node ran alone, the peers would resume from their older states, and it would overwrite the newest one as soon as its disk answered. Stopping it and running `ftnat recover` leaves that choice to the operator.

Nor can a fence that kept running rule that out, since the primary can go on with one restarted replica within one epoch. That was tried on real processes, with that replica's disk restored from its
earlier clean stop. While the last primary's reads hung, the group waited, and it kept all 200 flows once they returned. With that disk empty, which is what a timeout would report, it resumed and lost all 200.

## A disk whose writes hang, and a slow one

Found by an independent tester (a model), area core.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With one ext4 disk frozen, a cleanly stopped group stayed down, and `recover` refused | Syncs of clean files returned, and the first removal blocked | The start first updates the directory's access time, with the same timeout. While that hangs, it removes no export state and opens no admin socket on that disk | `HangingDiskTest.TheDirectoryFailsWhileOnlyItsWritesHang`, `tests/known_bugs/frozen_disk_blocks_start` |
| With syncs of 1 s and nine snapshots, the group resumed after 107 s | Each of about five reads of a file synced it and the directory | Each version of either is synced once: 14 s. One deadline for all syncs was rejected, since a merely slow disk would give up its clean stop | `HangingDiskTest.ReadsSyncEachVersionOfAFileOrTheDirectoryOnce` |

Writes that begin to hang after that first one, and before the node has joined, still hold up the start.

## SIGTERM did not end such a load

**Symptom.** With one peer down, a node whose syncs hung at its start still ran after SIGTERM. So did one whose reads hung, although `ftnat recover` advises stopping it.

**Cause.** The signal was first read after the load.

**Fix.** Until the node joins its group, a thread ends the process with exit code 0 once the signal has been pending for 2 s. The clean stop has not been consumed by then.

**Test.** `StopSignalTest`, for that thread. With hanging syncs and with hanging reads, a real node exited after 2.07 s, and the group then resumed with every connection. Before, it still ran after 8 s.
