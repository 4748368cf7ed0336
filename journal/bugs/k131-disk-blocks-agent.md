# K131: a full or hanging disk blocks an agent

**Found by** an independent tester (a model), area `fleet`.

**Symptom.** With a hanging disk no rule applied and no drain ended. An agent that restarted with a full disk started no node. The controller kept moving members to such a machine.

**Cause.** The etcd thread and each member's thread wrote files themselves, and rewrote unchanged ones. A move did not test its target.

**Fix.** `DiskTask` writes on a thread of its own, and its caller waits for 500 ms, once. Unchanged files are not written. A move's target must write its files before the move starts, and one that fails is avoided with an exponential backoff.

**Tests.** `test_a_primary_keeps_its_routes_and_follows_the_file_without_a_working_disk` and `test_an_agent_without_etcd_and_free_space_announces_its_groups_new_address` in `tests/system/test_fleet_agent.py`. `FleetReportsTest.ATargetThatCannotWriteItsFilesGetsNoMemberAndIsAvoided`.

**Cost.** A new controller forgets the backoff.

**Other triggers:** [a nearly full disk](move-onto-nearly-full-disk.md), [a frozen one](frozen-disk-blocks-drain.md).

**A read-only disk,** found by an independent tester (a model) of this fix, kept a cleanly stopped shard down: the agent could not open `node.log`. The node then logs to the agent's
standard error. Only the tester's script covers that.
