# One read-only disk kept a stopped group down

- **Found by** an independent tester (a model), area: replication core and storage.
- **Symptom.** After a clean stop of the group, the node with a read-only disk exited at each start, and the other two waited for it.
- **Cause.** A start failed if it could not remove `clean-stop`. Two more writes ended it in the same way: creating `state/`, and the admin socket, which by default is in the data directory.
- **Fix.** A node that cannot remove the file starts as after a crash. A missing `state/` counts as empty. If the disk is read-only, full or failing, the node runs without its admin
  socket and tries it again every 100 ms; a wrong path or permission still ends the start.
- **Tests.** `OperationsReadOnlyDisk.ACleanlyStoppedGroupResumesWithAllThreeNodes`, `DiskWriterTest.ACleanStopThatCannotBeRemovedIsIgnored` and
  `UnwritableDiskTest.AReadOnlyDiskWithoutTheDirectoryIsEmptyUntilItIsWritable`.
- **Cost.** That node fetches the state. Files of an older format on a read-only disk still end the start, since they cannot be migrated.
