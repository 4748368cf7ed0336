# A snapshot stalled the log's syncs on a disk with a write cache

- **Found by** a model, area: recovery. Script: `open-recovery/snapshot_stalls_log_on_cached_disk`.
- **Symptom.** Without a fault, syncs of the log took 2.8 s and first packets were dropped. The demo refused 38,429 connections in its first run on a new machine, probably for this reason.
- **Cause.** A snapshot was paced by direct writes, which end at the device's cache. The log's `fdatasync` flushes that cache.
- **Fix.** [The snapshot is synced as it is written](../snapshot-sync-window.md).
- **Test.** `DiskWriterTest.ASnapshotIsSyncedWhileItIsWritten`, and the `SyncPacer` tests on a model of the disk.
- **Cost.** None measured: a restarted node was protected after a median of 5.0 s, against 5.2 s.
