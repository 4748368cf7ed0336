# A crash just after the migration lost the events that were due

- **Found by** an independent tester (a model), area: fixes of the operator's tools.
- **Symptom.** 100 of 100 allocations never arrived.
- **Cause.** The time of [the migration](upgrade-loses-due-events.md) was only in memory.
- **Fix.** It is in `export-state.migrated` until the export state has it, and the hour counts back from the trail's end.
- **Test.** `ExportFromTrail.AMigrationMakesTheLastHourDueAgain`.
- **Cost.** None.
