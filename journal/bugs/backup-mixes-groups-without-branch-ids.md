# A backup that spans a bootstrap of 0.2.0 gave a wrong subscriber

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** With `--directory` on a backup without `--delete`, 3 to 8 of 20 lookups were certain and did not name the subscriber.
- **Cause.** The backup's top level had both groups' files. Before 0.3.0 a span has only an epoch and a batch index, which both groups use, so their records were read as one history.
- **Fix.** A lookup ignores a top-level file without a branch ID if another group's archive has a file of that name.
- **Test.** `AuditTest.ABackupThatSpansABootstrapDoesNotMixGroupsWithoutBranchIds`.
- **Cost.** One more listing of each archive.

## The archive lacked those files

- **Symptom.** They still mixed if retention had removed them from the archive, or if a peer had copied them from a restored backup under a new name.
- **Fix.** Two first batches, or one batch at two times, show that the spans without a branch ID are of several logs. They then count as a gap: only a later record with a branch ID makes an answer certain.
  Retention marks their baseline as incomplete, since it removes the evidence.
- **Not chosen.** Assigning the files to groups by their times, which would trust the single clock of 0.1.0.
- **Tests.** `AuditTest.GroupsWithoutBranchIdsGiveNoWrongAnswerIfTheArchiveLacksTheirFiles` and both tests of `AuditMixedGroups` fail without the fix.
- **Cost.** In such a directory, right answers for those times are uncertain too.
