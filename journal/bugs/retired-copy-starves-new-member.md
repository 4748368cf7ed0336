# A machine's retired connection records take the space of its next member's copy

- **Found by** an independent tester (a model), area: fleet.
- **Symptom.** The records take half of a disk, and each of four machines is drained and undrained once. The members end with 5 of 20 files, and every `drain --wait` exits with 0.
  The others are in `retired/`, which nothing reads. Deleting `retired*/connections` after each drain keeps all 20.
- **Cause.** `copy_from_peer` clears `is_pending` when the space ends, so `is_record_source` lets the only complete source go.
- **Fix.** The new member [takes the retired files over](../retired-connection-records.md), so it needs no second copy. If another shard's retired records take the space, its peers stay pending, and their drains wait.
- **Test.** `ConnectionRecordCopy.APeerStaysPendingWhileAnotherShardsRetiredRecordsTakeTheSpace`, and `tests/known_bugs/retired_copy_starves_new_member`, now a regression test.
- **Cost.** Such a drain waits until the operator deletes those records, or forces it.
