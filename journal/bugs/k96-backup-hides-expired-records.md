# A backup stopped answering once it received a baseline

- **Found by** an independent tester (a model), area: audit trail.
- **Symptom.** An `rsync` backup that had lost no file answered 100 of 100 lookups with "retention has removed the records".
- **Cause.** A baseline hides every file that it replaces, also where those still exist.
- **Fix.** If the answer is uncertain, the lookup repeats without the baselines that end after the query's time. That is the lookup in a directory that lacks
  those files, so it is as safe. It also works in a backup that began with a baseline, or that missed some files.
- **Test.** `AuditMaintenance.ABackupAnswersFromTheFilesThatABaselineHasReplaced`.
- **Cost.** An uncertain lookup before the retention period reads the files twice.
