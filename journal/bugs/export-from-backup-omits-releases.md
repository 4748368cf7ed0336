# An export from a backup omitted an earlier group's releases

- **Found by** a model, area: operator.
- **Symptom.** From the manual's rsync backup, taken before and after a bootstrap, `export --since` sent 0 of 51 releases, with exit code 0.
- **Cause.** The backup's top level keeps the earlier group's files, and readers assigned files by their directory.
- **Fix.** [Files count for the group in their name](copied-audit-files-join-wrong-group.md).
- **Test.** `ImpliedReleases.ABackupThatKeeps*`.
- **Cost.** None.
