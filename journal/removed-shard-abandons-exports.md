# A removed shard abandoned its due events

- **Found by** an independent tester (a model), as a lead from reading.
- **Symptom.** With the collector down at the removal, it had 0 events of a subscriber 15 s after its return, and 2 if the shard stayed.
- **Cause.** Only a shard's members export its events, and they are retired with it. Their trails stay in `retired/`, and `lookup` reads them.
- **Partial fix.** An agent reports that its node has counted an error of a TCP collector in the last 35 s, and `apply` then refuses to remove the shard. To give the events up, first apply a file in which the shard has no collector.
- **Test.** `test_a_shard_with_an_unreachable_collector_is_removed_only_once_its_file_has_none`.
- **Cost.** A removal waits until 35 s after a collector's last error.
- **Still open.** A collector whose failure has caused no error yet, as in the first 90 s of a hang (from reading, up to an hour after one late close), and a shard without a primary. Delivery after the removal would need an exporter without a group.
  `tests/known_bugs/fleet_removal_abandons_exports` shows the first.
- **Those 90 s** were found by an independent tester (a model), area: fixes of the operator's tools. A removal 80 s into a hang exited with 0 and lost the events, and one after 100 s was refused. The sender
  shuts a connection down 60 s after an event, and counts the first error 30 s later. The README had said 30 s; only that was corrected.
