# A shard's removal dropped its due connection records

- **Found by** an independent tester (a model), area: operator's tools.
- **Symptom.** After an outage of the collector, it got 201 blocks but 1 of 201 connections.
- **Cause.** The agent's exporter had no connection store.
- **Fix.** It has the member's, with the records that are only in its log, and waits for those too.
- **Test.** `RemovedShardExporterTest.ExportsTheDueConnectionRecords`.
- **Cost.** None.
