# A full disk deleted the synced log

- **Found by** an independent tester (a model), area: replication core and storage.
- **Symptom.** Three disks filled, and the nodes were killed or stopped. All of about 10,000 connections and a reload, synced two seconds
  earlier, were lost, even with `wait_for_disk`.
- **Cause.** `DiskWriter` removed the log to make room for a snapshot, before it knew that one would fit.
- **Fix.** Only a synced snapshot removes files now; `DiskStore::remove_log` is gone. So that a full disk still makes progress, `state/reserve` holds
  32 MiB plus two snapshots. A write that fails for lack of space shrinks the reserve and is repeated, and a removed file's space goes back to it.
  The log may use half of what the next snapshot leaves, and then a full snapshot replaces it. A clean stop therefore succeeds on a full disk.
- **The audit trail.** An error of the trail used to pause the log. With [the strict durable batch](k19-ports-on-slow-disks.md) that would refuse connections, so
  the log now grows instead and keeps the trail's records. If the disk is full too, a snapshot replaces that log. Its records are then in memory only,
  as they were while the log was paused. The trail first gets 16 MiB of the reserve for the records from before the disk filled.
- **A regression of the first version,** found by an independent tester (a model). With `audit/` on full volumes of its own, a fetched state was never written, so two fetches or one recovery stopped new connections.
  Such a snapshot is now written, and the files that it supersedes are *retained* until the trail works: a start loads them first, for their audit records. The records of the batches between the two
  states are in memory only, as before, so `DurableBatchTest` exempts those while a state is retained. `DiskWriterTest.AFetchedStateIsWrittenAndTheOldLogRetainedWhileTheAuditTrailFails` shows it.
- **The reserve's size,** from the same tester. The first estimate of a snapshot counted only connections, so a new group's reserve missed its subscribers for a minute. And each start on a full disk gave the
  audit trail another quarter. See `DiskWriterTest.TheEstimateOfASnapshotCoversAllOfItsRows` and `UnwritableDiskTest.ARestartOnAFullDiskKeepsTheReserve`.
- **A small disk stayed full,** as a rerun of the script then showed. Once a snapshot had filled it, the reserve took all space that was freed. It now takes back only what it had:
  `UnwritableDiskTest.ADiskThatItsOwnFileFilledIsNotFullAfterItsRemoval`.
- **Rejected.** Overwriting preallocated files in place would close the moment in which another program can take the space between the reserve and a
  file. But a reader would have to tell old contents from new, and it gains nothing on a copy-on-write file system.
- **Tests.** `DiskErrorTest.TheSyncedLogSurvivesRetriesAndAFailedFinalSnapshot`, `DiskWriterTest.AFullDiskStaysCurrentWithinItsReserveThoughTheAuditTrailFails`,
  `UnwritableDiskTest` on a real tmpfs, and `DurabilityTest.ThreeFullDisksCostNoPacket`. The simulator's third power loss follows full disks, and checks that no
  synced batch is lost. `DurableBatchTest` now requires the highest batch that was ever reported as synced.
- **The tester's script** loses 0 of 10,189 connections. Its variant with SIGTERM expected that `ftnat recover` is needed; the stop is now clean, so
  a copy without that step was run.
- **Cost.** The reserve takes up to half of the free space: about 2.7 GB for 20 million connections and 2 million subscribers, instead of 16 MiB.
