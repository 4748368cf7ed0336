# One state file that could not be removed kept all later ones

**Found by** an independent tester (a model), area `core`.

**Symptom.** With one snapshot's ext4 inode corrupt, `state/` had 56 files after 48 s at an interval of 1 s, and kept growing.

**Cause.** Each removal of obsolete files ended at its first name.

**Fix.** Unless the error concerns the whole disk, the files are then removed one by one. The error is still reported.

**Test.** `DiskStoreTest.AFileThatCannotBeRemovedKeepsNoOther`.

**Cost and limits.** One sync of the directory for each file, in that case. `EIO` counts as an error of the whole disk.
