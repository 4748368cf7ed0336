# A top-level class ignored its shard's settings

- **Found by** an independent tester (a model), area: fleet. Script: `open-fleet/class_ignores_shard_settings`.
- **Symptom.** A shard set `address_and_port_dependent` filtering, and a stranger still reached 20 of 20 subscribers of a top-level class.
- **Cause.** The class had taken its absent keys from the top-level `[nat]` before the shard's keys were read. Pools did the same.
- **Fix.** `bind_shard` binds the top-level pools and classes again, with the shard's keys as their defaults.
- **Test.** `FleetFile.ATopLevelClassTakesItsAbsentKeysFromEachShard`, `FleetFile.ATopLevelPoolTakesItsAbsentKeysFromItsShard`.
- **Cost.** A stored file changes its meaning with the upgrade. Meanwhile the release of the primary's agent decides.
