# `apply` to an emptied etcd confirmed a file that was not in force

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** It exited with 0 at once, and denied connections passed.
- **Cause.** It waited only for the shards that etcd had placed.
- **Fix.** It waits up to `machine_timeout_s` for each other shard's placement. One that the agents write back must enforce the file.
- **Test.** `test_apply_to_an_emptied_etcd_waits_for_the_running_shards`.
- **Cost.** `apply` takes that long before the first agent starts. If no agent reaches an empty etcd meanwhile, it cannot be told from a new fleet's, and the exit code is 0.
