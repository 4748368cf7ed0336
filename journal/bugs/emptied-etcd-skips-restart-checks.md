# `apply` to an emptied etcd restarted shards unchecked

- **Found by** an independent tester (a model), as a lead from reading. Another, area: operator, then showed it on real processes.
- **Symptom.** A new `max_connections` needed neither `--restart` nor a protected shard. A command that reached etcd 1 s before the agents exited with 0, and all three nodes restarted, keeping their connections.
- **Cause.** The command saw no placement, and the agents, which wrote theirs back, checked only the keys that can never change.
- **Fix.** They discard such a file too, and `apply` exits with 1. Repeating it then makes the checks.
- **Test.** `EmptiedEtcd.KeepsAnAppliedFileOnlyIfItRestartsNoShard`.
- **Cost.** `apply --restart` must be repeated in that case. An agent with an outdated copy that reaches etcd first judges by that copy.
- **A restored etcd** had [the same symptom](restored-etcd-skips-restart-checks.md).
