# Events that were due at an upgrade were never exported

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** With the collector down at the stop, 100 of 100 allocations never arrived.
- **Cause.** Earlier releases store no delivery state, so every collector counted as new.
- **Fix.** A migration makes the trail's last hour due again.
- **Test.** `ExportFromTrail.AMigrationMakesTheLastHourDueAgain`.
- **Cost.** Up to an hour of duplicates, once. Older events, and all with `audit = false`, are still lost with the old release's memory.
