# A machine that joined another fleet corrupted both shard catalogs

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** The second fleet's listings became uncertain, and on that machine a lookup in the first was certain and wrong. A regression of [the catalog](k98-fleet-lookup-omits-shards.md).
- **Cause.** The agent ignored the other fleet's desired state, but merged its catalog.
- **Fix.** It discards both. `lookup` does not trust a catalog that has running shards and none of the file's.
- **Test.** `test_a_machine_from_another_fleet_changes_nothing`, `LookupCommand.TheListOfAnotherFleetsShardsProvesNothing`.
- **Cost.** None.
