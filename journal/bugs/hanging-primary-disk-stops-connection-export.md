# A hanging disk on the primary stopped the export of connection records

- **Found by** a model, area: clients. Script: `hanging_primary_disk_stops_connection_export`.
- **Symptom.** While the primary's file system was frozen, no connection record reached the collector, although both replicas had them.
- **Cause.** A replica exports only what the primary neither has nor expects to write, and the primary expected to write everything in its queue.
- **Fix.** Once a step of its writer has taken 5 s, the primary claims only the batches that it has written.
- **Test.** `ConnectionRecords.APrimaryWhoseDiskHangsLeavesItsUnwrittenBatchesToTheReplicas`.
- **Cost.** Both replicas send those records, and the primary may repeat them once its disk works.
