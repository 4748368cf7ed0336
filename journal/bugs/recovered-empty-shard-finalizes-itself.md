# A shard that recovered without a state took the newest format level

- **Found by** a model, area: operator (`recovered_empty_shard_finalizes_itself`).
- **Symptom.** Before `finalize`, `ftnat recover` on three empty members gave the shard level 1, and the rollback to 0.5.0 then failed.
- **Cause.** The agent passed the fleet's level only together with `--bootstrap`.
- **Fix.** It passes it at every start.
- **Test.** `FleetAgentTest.ARestartedNodeGetsTheFleetsFormatLevelForARecoveryWithoutAState`.
- **Cost.** None.
