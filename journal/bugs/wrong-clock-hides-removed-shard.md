# One slow clock made `lookup --fleet` certain and wrong

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** With one machine 10 minutes behind, nobody held a used port in a removed shard's last 10 minutes.
- **Cause.** The removal had the time of the first agent that saw it.
- **Fix.** Each agent extends a shard's lifetime to the times at which it saw the shard by its own clock.
- **Test.** `ShardCatalog.OneWrongClockShortensNoShardsLifetime`.
- **Cost.** None.
