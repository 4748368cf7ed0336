# A fleet's member accepted `ftnat upgrade finalize`

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** The shard's format level rose above the fleet's, which `fleet upgrade status` did not show. A rollback of the agents left the shard `not_serving`.
- **Cause.** Unlike `reload` and `mapping`, the command did not check for a fleet.
- **Fix.** A member refuses the request of the command line and the API. Its agent's request is unchanged, so an agent of 0.5.0 still works.
- **Test.** `test_a_fleet_changes_its_release_and_its_key_one_machine_at_a_time` in `tests/system/test_upgrades.py`.
- **Cost.** None.
