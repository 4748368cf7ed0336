# One bad file on the primary kept records from the collectors

- **Found by** an independent tester (a model), area: audit. Script: `open-audit/damaged_file_loses_exported_connections`.
- **Symptom.** After one flipped bit the collector got 0 of 2,000 records, although both replicas had them. An unreadable file stopped the export at that file.
- **Cause.** The feed marked damaged batches as sent, and retried a failed read without end. In both cases the primary still told the replicas that it had them.
- **Fix.** Any failed read removes those batches from what the node has, until its next listing a minute later. The replicas then send them, and `connection_records_read_errors_total` rises.
- **Test.** `ConnectionRecords.AReplicaExportsWhatThePrimaryCannotRead`.
- **Cost.** The collector may get them from both replicas.
