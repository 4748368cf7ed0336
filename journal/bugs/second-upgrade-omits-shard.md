# After a downgrade and a second upgrade, `lookup --fleet` was certain and wrong

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** Nobody held a used port of a shard that 0.3.0 had added and removed in between.
- **Cause.** The first upgrade's catalog claimed all time.
- **Fix.** The catalog records the last member ID and the number of closed ledger entries. If three members came and went unseen and an entry was closed, earlier times are uncertain.
- **Test.** `ShardCatalog.AShardThatCameAndWentUnseenLeavesAGap`.
- **Cost.** None.
