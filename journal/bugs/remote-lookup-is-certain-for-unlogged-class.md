# `lookup --remote` was certain for a class that is not logged

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** It exited with 1 for a subscriber without `log_connections`, if another class had it.
- **Cause.** A block counted as coverage for every subscriber. Whether any class was logged came from the rows' policy, which may be older or newer than the batch.
- **Fix.** The files list the unlogged subscribers, from the log's own policy batches.
- **Test.** `ConnectionRecords.AnAnswerIsCertainOnlyForSubscribersThatWereLogged`, `EventRecorder.ConnectionRecordsCoverOnlyWhatEachBatchsPolicyLogs`.
- **Cost.** If only some classes are logged, a lookup without `--subscriber` exits with 3. A node proves nothing about the batches that it gets during a fetch. A replica's dispatcher decodes each policy batch.
