# A backfill stores the current group's files in an archive

**Found by** `.ci/run` at 01c24e1, on a contended host.

**How it showed.** In `AuditTest.DirectoryThatIsLostWhileTheNodeRunsIsCopiedAgain`, two thirds of the lookups stayed uncertain although the node had every record.

**Cause.** The directory was lost between a backfill's request and its reply. `AuditStore::add_files` found no directory with the group's label, and created an archive.
That partial trail then seemed to be another group's, with a gap.

**Fix.** The current group's files go only into the audit directory. Without its label the transfer fails, and is repeated once the writer has restored the label.

**Test.** `AuditTest.DirectoryThatIsLostDuringABackfillGetsNoArchiveOfItsOwnGroup` fails without the fix. With emulated stalls, the original test failed 22 of 215 runs before, and none of 329 after.
