# On a small disk, adopted connection records block the copy of newer ones (open)

- **Found by** an independent tester (a model), area: the fixes of the fleet. Script: `adopted_records_block_newer_copy`, which is not in the repository.
- **Symptom.** A shard whose records fill their disks of 600 MB is drained away and, once the records have rolled over, back. The members end with the 20 stale files and none of the 20 newest, which stay in `retired*/`. Every drain exits with 0.
- **Cause.** `ConnectionStore::has_space_for` needs twice a file's size free, and older files go only after the copy. The adopted files no longer count as retired, so [the guard for those](retired-copy-starves-new-member.md) does not keep the peer pending.
- **Fix.** None was tried. Keeping the peer pending would block each later drain for good, unless the store also removes its oldest file first. A new path that deletes records was not safe in the release's last hour.
  Undoing the adoption would leave the same stale files in the same space. Deleting them before the machine is undrained avoids it.
- **Test.** `ConnectionRecordCopy.ExpectedFailureAdoptedRecordsBlockTheCopyOfNewerOnesOnASmallDisk`.
