# K139: a primary without etcd announces an old pool

**Found by** an independent tester (a model), area `operator`.

**Symptom.** An address was added while a replica's machine had no etcd. After that replica took over, 200 of 200 flows had no route.

**Cause.** The hook's prefixes came only from the agent's copy of the ledger.

**Fix.** The agent also announces the committed pool that it reads from its primary. It omits an address of another shard only once its own reload has shown that its file is current.

**Tests.** `test_an_agent_without_etcd_and_free_space_announces_its_groups_new_address` in `tests/system/test_fleet_agent.py`.

**Cost.** Such an agent runs the hook twice at a takeover.
