# A member that could not start blocked another shard's repair

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** A lost member was not replaced for `member_timeout_s`.
- **Cause.** The stopped member counted as a running copy.
- **Fix.** It does not.
- **Test.** `FleetReportsTest.AShardWithoutItsGatewayBlocksNoRepair`.
- **Cost.** None.
