# An exhausted pool read 12% used, and the status omitted `Draining`

- **Found by** an independent tester (a model), area: operator's tools.
- **Symptom.** After a recovery, 979 of 1,100 subscribers were refused at 12% use; with 200 static mappings, at 80%. So `FtnatPoolNearlyFull` could not fire. During
  elections, 36 of 693 statuses lacked the pool's lines.
- **Cause.** Quarantined spare blocks, and blocks around static mappings, counted as free. The status asked each node once, and no answer had to be a primary's.
- **Fix.** `pool_used_blocks` includes both kinds, which the status gives as `unavailable_blocks`. It counts every spare block during a quarantine: telling them apart would
  scan the pool at each request, and spare blocks alone never exceed the alert's 90%. The status asks again for up to 2 s, and otherwise says that the pool is unknown.
- **Tests.** `OperationsReloadCheck.ThePoolMetricCountsBlocksThatNoSubscriberCanTake`, `OperationsReloadCheck.StatusAsksAgainIfNoAnswerIsAPrimarys`.
- **Cost.** The status visits each static mapping, and takes 2 s longer if a known primary does not answer.
