# An added shard made every earlier listing uncertain

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** A listing that had exited with 0 exited with 3 for good.
- **Cause.** The catalog had no time of addition.
- **Fix.** It stores the last time at which an agent saw the fleet without the shard.
- **Test.** `LookupCommand.AnAddedShardMattersOnlyFromItsAddition`.
- **Cost.** A shard that was added before the upgrade has no such time.
