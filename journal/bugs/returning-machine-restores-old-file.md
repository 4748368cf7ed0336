# A returning machine restored its old file

- **Found by** an independent tester (a model), area: fleet. Script: `open-fleet/returning_machine_restores_old_file`.
- **Symptom.** After etcd was restored from a backup, a removed machine's agent was the first to start. Its old file then undid a confirmed deny rule and removed a shard: 0 of that shard's 20 flows survived.
- **Cause.** The applied file did not fit that agent's outdated placement. `repair_desired_state` discarded it, and stored the agent's own text with the discarded version plus 1, which outranked every other copy.
- **Fix.** A file keeps the version of its `apply` for ever. Two special cases had already needed that, and are gone. See [the design](../fleet-file-authority.md).
- **Test.** `RestoredEtcd.AnOutdatedPlacementDoesNotMakeItsFileTheNewest`.
- **Cost.** A shard that has applied a file which is then discarded keeps it until the next `apply`, and says so. Likewise its gateway, which meanwhile learns members' addresses from the group. An agent of 0.5.0 still raises the version.
