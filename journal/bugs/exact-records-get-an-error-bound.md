# Exact connection records are exported with another record's error bound

- **Found by** an independent tester (a model), area: connection records.
- **Symptom.** In a backlog in which 4 of 13 periods had disagreeing clocks, all 6,240 `CONNECTION_OPENED` events had `time_error_ms` or `absoluteError`, against 480 of the 1,560 blocks of the same packets.
  The repeats of the last 60 s do the same to a live collector, so one record arrives with different bounds. No bound was too small.
- **Cause.** `ConnectionFeed::read_block` keeps one maximum for a whole round.
- **Fix.** A round ends where the exported bound changes. Ending it at every change of `ClockError` was tried first, and split rounds between values that both export no bound.
- **Test.** `ExportClock.ARoundHasOnlyConnectionRecordsWithTheSameError`, and `tests/known_bugs/exact_records_get_error_bound`.
- **Cost.** One more round, and one block read twice, at each change of the bound.
- **What remains.** A file's block stores one bound, the largest of its batches, so the block that spans a change has that for all of its records.
