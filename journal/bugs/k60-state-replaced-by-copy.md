# K60: a state directory that a copy has replaced counts as current

**Found** by an independent tester (a model), area `core`.

**Symptom.** A copy of a running replica's `state/` was mounted over it, or put back by `rsync`. After a power loss, 5,040 of 6,073 connections and a confirmed reload were lost, with `wait_for_disk`.

**Cause.** The store compared only names, and went on syncing a log that no name referred to.

**Fix.** It compares the device, inode and size: of the open log after each sync, and of every file in the periodic check. Each append also checks the size, which finds a
copy in place. The next full snapshot removes the copy's files.

**Test.** `DiskStoreTest.NothingIsSyncedOnceACopyHasReplacedItsFiles`. Both variants of the tester's script lose nothing.

**Cost.** One `fstat` for each write, and one `stat` for each sync.
