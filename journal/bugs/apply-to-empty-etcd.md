# `apply` to an emptied etcd confirmed a file that was not in force

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** It exited with 0 at once, and denied connections passed.
- **Cause.** It waited only for the shards that etcd had placed.
- **Fix.** It waits up to `machine_timeout_s` for each other shard's placement. One that the agents write back must enforce the file.
- **Test.** `test_apply_to_an_emptied_etcd_waits_for_the_running_shards`.
- **Cost.** Until most machines report, only their closed peer ports tell a new fleet from an emptied etcd. So `apply` for unreachable machines needs `--wait 0`. At first it exited with 0
  after `machine_timeout_s`, which an independent tester (a model) of this fix showed to be the same bug.
