# An allocation of a lost tail gets no release event

**Found by** an independent tester (a model), area connectors. Rank 3. 0.3.0 has it too. **Open; no fix was tried.**

**Symptom.** After crashes of all nodes with `disk_sync_interval_ms = 300`, the collector had allocations of 3 to 11 blocks that no release followed. One run with the default interval did not show it.

**Cause, from reading.** An event is exported when its batch is committed, which can precede its sync. After the recovery the block is a spare again, and a spare's release is not exported.
A later allocation of the block is exported as usual, and the recovery exports every allocation in force, so a collector can tell that the holding has ended.

**A possible fix** is to export only durable batches. That would stop the exports while fewer than two disks work.

**Test.** `tests/known_bugs/lost_tail_allocation_is_never_released` depends on timing, and showed it in 1 of 10 runs.

**Fixed later** by [deriving the export from the trail](../export-from-the-trail.md), whose tests replace the script.
