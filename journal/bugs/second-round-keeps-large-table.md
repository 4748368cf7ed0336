# Rolling restarts do not shrink a table

- **Found by** an independent tester (a model), area: upgrade. Script: `open-upgrade/second_round_keeps_large_table`.
- **Symptom.** After `max_connections` is lowered, a second round of restarts leaves the table at its old size.
- **Cause.** A node's table must hold the highest slot that the group has used, and only a stop of the whole group numbers the slots again.
- **Fix.** None yet. The manual no longer promises the second round.
- **Considered, not built.** Lowering the end slot at a load would leave a freed slot out of the next increment, which brings its row back. A snapshot could instead announce the last slot in use,
  but the primary's slot caches may still hold higher ones, and their traffic counters are in the snapshot too. Both follow from reading.
- **Test.** `test_rolling_restarts_shrink_a_table_whose_connections_have_ended`, expected to fail.
