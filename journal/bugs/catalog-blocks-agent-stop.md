# An agent ignored SIGTERM while its disk hung

- **Found by** an independent tester (a model), area: fixes of the fleet.
- **Symptom.** It still ran 15 s later. A regression of [the shard catalog](k98-fleet-lookup-omits-shards.md).
- **Cause.** The catalog's thread wrote its file itself, and was joined.
- **Fix.** It writes through `DiskTask`.
- **Test.** `test_a_hanging_disk_blocks_neither_a_nodes_restart_nor_the_agents_stop`.
- **Cost.** None.
