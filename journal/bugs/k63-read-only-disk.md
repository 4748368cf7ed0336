# One read-only disk kept a stopped group down

- **Found by** an independent tester (a model), area: replication core and storage.
- **Symptom.** After a clean stop of the group, the node with a read-only disk exited at each start, and the other two waited for it.
- **Cause.** A start failed if it could not remove `clean-stop`. Two more writes ended it in the same way: creating `state/`, and the admin socket, which by default is in the data directory.
- **Fix.** A node that cannot remove the file starts as after a crash. A missing `state/` counts as empty. If the disk is read-only, full or failing, the node runs without its admin
  socket and tries it again every 100 ms; a wrong path or permission still ends the start.
- **Tests.** `OperationsReadOnlyDisk.ACleanlyStoppedGroupResumesWithAllThreeNodes`, `DiskWriterTest.ACleanStopThatCannotBeRemovedIsIgnored` and
  `UnwritableDiskTest.AReadOnlyDiskWithoutTheDirectoryIsEmptyUntilItIsWritable`.
- **Cost.** That node fetches the state.
- **Older formats.** Their migration writes a snapshot, so they still ended the start. On a read-only disk it now goes to memory (`MemoryOverlay`) until it is loaded. Starting as an empty node was
  rejected, since a recovery would then ignore that state. `test_a_read_only_disk_is_migrated_in_memory` in `tests/migration/test_upgrade.py` recovers from such a disk of each release.
