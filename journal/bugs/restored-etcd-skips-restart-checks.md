# `apply` to a restored etcd restarted a shard unchecked

- **Found by** an independent tester (a model), area: fixes of the operator's tools.
- **Symptom.** With a backup that preceded a shard, a new `max_connections` restarted it without `--restart` or any check.
- **Cause.** The command took the shard for a new one, and the agents, which wrote their placement back, [discarded such a file](emptied-etcd-skips-restart-checks.md) only if etcd's placement was wholly empty.
  A backup that precedes a shard's last restart has the same effect, since the command compares with the old value.
- **Fix.** The agents judge each restarted shard. They discard the file if the placement that it came with lacks that shard's group or its last restart. Their copy keeps its version, since a higher one
  [can promote an outdated copy](discarded-file-promotes-outdated-copy.md).
- **Tests.** `RestoredEtcd.DiscardsAFileThatRestartsAShardWhichTheBackupLacks` and `DiscardsAFileThatUndoesARestartWhichTheBackupLacks`.
- **Cost.** That `apply` exits with 1 after its timeout, and must be repeated. If an agent with an outdated copy has given the file to another shard meanwhile, that shard keeps it, and its `reason` says so, until then.
