# Replacements lost due events beyond 2 million

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** With `audit = false` and the collector down, 2,100,000 of 3,060,000 events outlived three disk replacements.
- **Cause.** A node copied its peers' events only up to half of its queue.
- **Fix.** Without a trail it fills the whole queue.
- **Test.** `ExportQueue.WithoutATrailItCopiesAsManyEventsAsItHolds`.
- **Cost.** None.
