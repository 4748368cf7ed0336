# A shard mixed its pools while it awaited new addresses

- **Found by** an independent tester (a model), area: fleet. Script: `open-fleet/renumbering_mixes_pools`.
- **Symptom.** While the new addresses of two pools drained in another shard, about 220 of 900 households got the business address and 275 an excluded one, and all 200 business connections were refused.
- **Cause.** The shard kept its old addresses until it had any new one. Its file no longer had their pools or exclusions, so they all went to the default pool.
- **Fix.** The controller and the agents share `awaits_pool_addresses`: the shard keeps its old addresses until every pool has a new one. The agent names them in its request, and the primary takes their pools and exclusions from its own state (`keep_running_pools`), also in `reload_pool`.
  Holding back the whole file would have been shorter, but a new deny rule would then wait for another shard's connections to end. Refusing the file would have broken a documented procedure.
- **Test.** `AwaitedPoolTest`, `AddressPlannerTest.RevokesNoAddressUntilEachPoolHasANewOne`, and `test_a_pool_keeps_its_address_until_a_new_one_is_granted` in `tests/system/test_fleet_changes.py`.
- **Cost.** An address that a file drops starts to drain only once each pool of that file has an address.
