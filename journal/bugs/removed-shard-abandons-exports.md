# A removed shard abandoned its due events

- **Found by** an independent tester (a model), as a lead from reading.
- **Symptom.** With the collector down at the removal, it had 0 events of a subscriber 15 s after its return, and 2 if the shard stayed.
- **Cause.** Only a shard's members export its events, and they are retired with it. Their trails stay in `retired/`, and `lookup` reads them.
- **First fix.** An agent reports that its node has counted an error of a TCP collector in the last 35 s, and `apply` then refuses to remove the shard. To give the events up, first apply a file in which the shard has no collector.
- **Test.** `test_a_shard_with_an_unreachable_collector_is_removed_only_once_its_file_has_none`.
- **Cost.** A removal waits until 35 s after a collector's last error.
- **That left** a collector whose failure has caused no error yet, as in the first 90 s of a hang, and a shard without a primary.
- **Those 90 s** were found by an independent tester (a model), area: fixes of the operator's tools. A removal 80 s into a hang exited with 0 and lost the events, and one after 100 s was refused. The sender
  shuts a connection down 60 s after an event, and counts the first error 30 s later.
- **Fix.** A removed shard's data directories become `exporting-ID/`, and each agent runs an exporter on its own: from the saved export state and the audit trail, until every event is settled.
  The directory is the only record, so a restarted agent continues.
- **Not chosen.** Having `apply` wait until the events are settled: the shard makes new ones until it stops, and one without a primary settles none.
- **Tests.** `test_the_agents_export_the_events_that_a_removed_shards_collector_has_not_read`, which times out without the fix, and `RemovedShardExporterTest`. The tester's script got 3 copies of its event instead of none.
- **Cost.** Each of the three machines repeats the unsettled events. One that was down at the removal repeats its own when it returns, after newer ones. Until the export ends, an agent holds up to 160 MiB for each collector.
- **Limit.** Nothing replaces a machine that exports, so the events are lost with all three.

## Events that were only in the log

- **Found by** an independent tester (a model), area: operator, as a lead from reading.
- **Symptom.** The collector and all three nodes hung at the removal, so the agents killed the nodes. Of 200 allocations, 2 and 12 were never exported with `audit = false`, and 1 and 2 with the trail.
- **Cause.** The export state and the trail lag the log. A node's next start makes up for that, but a removed shard has none.
- **Fix.** The agent's exporter also reads the events of the log files, which needs no table.
- **Not chosen.** A longer timeout for the node, which helps neither one that hangs nor a machine that was down.
- **Test.** `RemovedShardExporterTest.ExportsTheEventsThatAreOnlyInTheLog` fails without the fix. On real processes, all 200 then arrived in both cases, with as many duplicates as after a clean stop.
- **Cost.** Each start of that export reads the log once.
- **Limit.** It skips a log of an earlier format, and does not extend the trail, after whose end lookups are uncertain.
