# Adopted connection records keep a member from copying newer ones (open)

- **Found by** an independent tester (a model), area: the fixes of the fleet. Script: `adopted_records_block_newer_copy`, which is not in the repository.
- **Symptom.** On small disks, a shard is drained away and back. Its members end with 20 stale files and 0 of the 20 newest, which stay in `retired/`, and every `drain --wait` exits with 0.
- **Cause,** from reading. `ConnectionStore::has_space_for` needs twice a file's size, and older files go only after the copy.
- **Fix.** None was tried. The tester suggests: keep the peer pending, and remove the oldest file first.
- **Test.** None.
