# Outdated local files started a shard again, and stopped the other agents

- **Found by** an independent tester (a model), area: fleet. Script: `open-fleet/removed_machines_bootstrap_shard_again`.
- **Symptom.** After a power loss with an emptied etcd, three removed machines started an empty shard from their old local files, and the real members' agents exited: 0 of 2,000 flows kept their ports. One spare with an old file made every agent exit too (`spare_with_old_file_stops_fleet`).
- **Cause.** An agent took a local file that differed from its copy as proof that the copy was another fleet's. It archived the copy and stored that file, which the other agents took as proof in turn.
- **Fix.** `find_copy_origin` adds a third result to `is_from_other_fleet`. A local file, also one in etcd, proves nothing against a copy, so the agent runs from its copy and waits. See [the design](../fleet-file-authority.md).
- **Test.** `OutdatedFileTest`, and `FleetIdentity.OnlyAMemberOverridesTheLocalFileOfAnotherAgent`.
- **Cost.** A new fleet needs one `apply` if half or more of its machines have another fleet's copy.
