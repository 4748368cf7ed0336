# A read-only disk kept an upgraded group with a collector down

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** The node exited at every start.
- **Cause.** The migration in memory still wrote `export-state.migrated`.
- **Fix.** That write may fail.
- **Test.** `ExportDelivery.AnUnwritableDiskDoesNotPreventAMigration`.
- **Cost.** None.
- **Checked.** The test fails if the write's error is passed on. The tester's script passes at 9aa123f.
