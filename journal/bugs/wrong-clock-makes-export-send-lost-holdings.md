# A wrong clock made the export send an abandoned branch

- **Found by** an independent tester (a model), area: audit. Script: `open-audit/wrong_clock_makes_export_send_lost_holdings`.
- **Symptom.** After a recovery whose primary's clock was an hour behind, `export --holdings` sent none of 100 newer holdings, with exit code 0.
- **Cause.** A branch ID was the primary's time, so it could decrease, and the export took the highest.
- **Fix.** A new ID is above the highest that the audit cursor has seen. The last ID of the log, which the find suggested, is 0 after a load from disk. Plus 1 would give two recoveries from one state the same ID, so the increment is 1 to 65,536, from the clock. For existing trails and restored backups, the export takes the history that no branch has forked from, and warns if the clocks leave two candidates. `export --since` had the same mistake: it now also sends the batches whose error bound reaches the time.
- **Test.** `LogWriterTest.ABranchIdIncreasesAlthoughTheClockIsBehind`, `AuditCertainty.TheExportedHoldingsAreThoseOfTheRecoveryWhateverItsBranchId`, `AuditCertainty.AnExportSinceATimeHasTheEventsThatAWrongClockHasDatedEarlier`.
- **Cost.** None.
