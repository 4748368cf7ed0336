# Readers took another group's audit files for the current group's

- **Found by** an independent tester (a model), area: operator's tools.
- **Symptom.** An export from a backup that spans a bootstrap sent 0 of 51 releases. Files that were copied to a running node spread to its peers under their group's ID, and `export --holdings` then sent 0 of 20 holdings.
- **Cause.** Only the first `select_group` of a process looked at the group in a file's name. Every reader went by the directory.
- **Fix.** `list_group_paths` assigns the files for lookups, the export, the backfill and retention. The node moves them at each new file, and never over a sealed one of the same name with a shorter journal. Copies that release 0.5.0 has already spread have lost their group, and must be deleted by hand.
- **Test.** `ImpliedReleases.ABackupThatKeepsTheEarlierGroupsFilesGivesTheSameEvents`, `AnotherGroupsCopiedFilesDoNotSpreadAsTheCurrentGroups`.
- **Cost.** The writer lists the directory at each new file and each change of the policy.
