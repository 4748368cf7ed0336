# After a recovery from backups, two shards shared an address for good

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** 56 to 80 ports had two live flows, if the file's reload was refused or etcd was down.
- **Cause.** Only the whole file's reload removed [the address](k126-recovery-restores-moved-address.md).
- **Fix.** If the shard's state is older than the agent's file, the agent acts on its stored ledger. It applies the file without its new static mappings, and ends the address's connections. While a mapping on that address still has connections, the shard denies all new ones.
- **Test.** `test_a_shard_that_recovers_from_backups_ends_the_connections_of_a_moved_address`, now without etcd. Only the tester's script covers the busy mapping.
- **Cost.** A few seconds without new connections, in that case only.
