# `ftnat reload` on a member undid a confirmed `apply`

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** On a machine without etcd it removed a deny rule for good.
- **Cause.** A reload without a version bypassed [the version check](k124-stale-agent-undoes-apply.md).
- **Fix.** A primary that an agent runs refuses a change without a version.
- **Test.** `test_a_new_primary_refuses_the_file_before_the_one_in_force`.
- **Cost.** While etcd is down, nothing changes a shard's rules.
