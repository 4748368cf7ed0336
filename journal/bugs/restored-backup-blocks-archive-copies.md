# After a restored audit backup, no node copied an earlier group's archive

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** A backup without `--delete` ran before and after a bootstrap, and was restored on one node. After each node had then been replaced once, none had the archive, and 0 of 20 lookups named their subscriber.
- **Cause.** The backup's top level has files of both groups, and the backfill spreads them. The audit directory then begins with the earlier group's bootstrap, so it matched that group's archive, which was skipped as one of the current group.
- **Fix.** Such a match skips only the batches that the audit directory has. If the peer sends anything else, that starts an archive, which the next pass completes.
- **Tests.** `AuditBackfill.AnArchiveIsCopiedAlthoughARestoredBackupBeginsWithItsFiles`. `AnArchiveOfTheCurrentGroupIsNotCopied` guards the other side. The tester's script gets 20 of 20 on each node.
- **Cost.** One more empty request in each pass, for an archive of the current group.
