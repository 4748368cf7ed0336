# Disks without a free inode stopped new connections

**Found by** an independent tester (a model), area core. Rank 2. With 0.3.0 the stop failed too, but connections opened.

**Symptom.** On three such disks only 3,200 of 8,200 flows opened. A clean stop exited with 1, and 3,000 flows were broken after `ftnat recover`.

**Cause.** A snapshot could not create its file, which pauses the log. [The reserve](k59-full-disk-deletes-log.md) held bytes, but no inodes.

**Fix.** `state/` keeps 16 empty files. A creation that fails for lack of space removes one, and a removed file gives its inode back. While one is missing the disk counts as full, so each snapshot is a full one and frees the older files.

**Test.** `UnwritableDiskTest.FilesReplaceEachOtherOnADiskWithoutFreeInodes`. The tester's script opens all flows, stops cleanly and breaks none.

**Cost.** 16 system calls every 100 ms.

**Not covered.** Another writer can take an inode in the moment in which it is free, as with the reserve's bytes.
