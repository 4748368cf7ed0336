# Beside 0.5.0, a demotion ended an active connection at once

- **Found by** an independent tester (a model), area: the fixes of the core. Script: `stale_reset_time_expires_connection`, which is not in the repository. Rank 1, only with mixed releases.
- **Symptom.** A primary of 0.5.0 judged a stray RST of a connection that had survived one long before, and crashed. Its successor ended 100 of 100 such connections within 5 s.
- **Cause.** 0.5.0 neither clears nor sets a RST's stored time. The demotion restarted the timer at the old one.
- **Fix.** A demotion is dated by the later of the stored time and the start of the row's timer. Reports and windows keep the stored time, since a reload that lowers a timeout moves that start.
- **Test.** `StaleRowTest.TheStoredTimeOfAnEarlierResetDoesNotDateADemotion`, which fails without the fix. The script passes beside the real 0.5.0, also with `--short-room`.
