# "At least once" export lost events

- **Found by** an independent tester (a model), area: audit trail.
- **Symptom.** With the dropped metric at 0, a TCP collector never got 64 to 288 of 2,000 allocations after an outage of 85 s; 6,400 of 22,800 after a pause of
  105 s; all 500 of an outage of 2 s during restarts; and a few at each clean stop of the group.
- **Cause.** The sender took an event for delivered once it had left the queue, and the queue was a window of 60 s in one process's memory. No node knew what
  the collector had received.
- **Fix.** Each node keeps, for each collector, the set of log batches that are acknowledged, and of those that are settled (acknowledged 60 s ago, on a connection that still works). It queues all
  others. The sender works in rounds, each of which ends when `SIOCOUTQ` is 0. Both sets only grow, so the nodes merge them once a second over a bulk channel, and
  save them in `export-state`. A queue gets the batches that it lacks from the peers, that file or the audit trail. A deposed primary exports for one more second.

| Not chosen | Why |
| --- | --- |
| One position in the heartbeats | The log has branches, and a node that fetched a snapshot has holes. A position says nothing about either |
| Acknowledging each message as `SIOCOUTQ` falls | A paused collector's kernel takes a receive buffer on each new connection, and would consume the backlog piece by piece |
| Settling only after 60 s on one connection | A collector or balancer that closes connections more often would get the whole history again each time |
| The trail alone | It can be disabled, and has no refusals |

- **Tests.** `ExportQueue.*`, `ExportFromTrail.*`, `ExportDelivery.*` and `OperationsSyslogRestart.EventsOutliveAStopOfTheGroupWhileTheCollectorIsDown`.
- **Cost.** Only with a collector: three more threads, one bulk connection a second to each peer, and one small file every 10 s (every second without the trail). Replicas now hold
  the backlog too: up to 160 MiB for each unreachable collector.

## Without the trail, a crash of all nodes lost due events

- **Cause.** A snapshot replaced the log of events that `export-state` did not have yet. That file also omitted acknowledged events, which a collector may have only buffered.
- **Fix.** A snapshot waits for that file as it does for the trail, and the file has every event that is not settled. On a full disk a snapshot cannot wait, so the count of the unsaved events is
  overwritten in place, and the next process counts them as dropped.
- **Tests.** `OperationsSyslog.WithoutATrailDueEventsOutliveASnapshotAndACrashOfAllNodes`, `ExportDelivery.AFlushSavesAcknowledgedEventsUntilTheyAreSettled` and
  `ExportDelivery.TheNextProcessCountsTheEventsThatCouldNotBeSaved`.
- **Cost.** Only with `audit = false`: one more save for each snapshot, of 48 bytes for each event of the last minutes.
- **Checked.** The first test fails with b039deb's program, and the other two fail when their part of the fix is removed.
- **Full disks** have [a reserve](full-disk-drops-due-events.md).

The tester's four scripts were run again after these changes, and lack no event.
