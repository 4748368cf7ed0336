# A backup that spans a bootstrap of 0.2.0 gave a wrong subscriber

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** With `--directory` on a backup without `--delete`, 3 to 8 of 20 lookups were certain and did not name the subscriber.
- **Cause.** The backup's top level had both groups' files. Before 0.3.0 a span has only an epoch and a batch index, which both groups use, so their records were read as one history.
- **Fix.** A lookup ignores a top-level file without a branch ID if another group's archive has a file of that name.
- **Test.** `AuditTest.ABackupThatSpansABootstrapDoesNotMixGroupsWithoutBranchIds`.
- **Cost.** One more listing of each archive.
- **Remains.** Such files still mix if the archive lacks them: retention removed them first, or a peer copied them from a restored backup under a new name. See `AuditTest.ExpectedFailureGroupsWithoutBranchIdsMixIfTheArchiveLacksTheirFiles`.
