# A stop of the group left connection records on one node

- **Found by** an independent tester (a model), area: audit. Script: `open-audit/group_stop_leaves_connection_records_on_one_node`.
- **Symptom.** After clean stops under load, 4,762 of 9,000 emitted connections had a record on one node only, while the group was `protected`.
- **Cause.** The primary's uncommitted batches reach the replicas in a snapshot, which carried only their audit events.
- **Fix.** The audit cursor has their connections too, after a header at which release 0.5.0 stops reading. The receiver stores them as unconfirmed before it can make them commit.
- **Test.** `EventRecorder.ASnapshotCarriesTheConnectionRecordsThatAStopLeftUncommitted`.
- **Cost.** 48 bytes for each such connection in `audit-cursor` and in the fetch. A collector may get them twice.
