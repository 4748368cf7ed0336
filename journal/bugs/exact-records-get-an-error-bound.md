# Exact connection records are exported with another record's error bound

- **Found by** an independent tester (a model), area: connection records.
- **Symptom.** In a backlog in which 4 of 13 periods had disagreeing clocks, all 6,240 `CONNECTION_OPENED` events had `time_error_ms` or `absoluteError`, against 480 of the 1,560 blocks of the same packets.
  The repeats of the last 60 s do the same to a live collector, so one record arrives with different bounds. No bound was too small.
- **Cause.** `ConnectionFeed::read_block` keeps one maximum for a whole round.
- **Suggested fix** (untested). End the round where the bound changes.
- **Test.** `tests/known_bugs/exact_records_get_error_bound`, an expected failure.
- **Open.**
