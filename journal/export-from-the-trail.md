# The export reads the trail

## Problem

Release 0.4.0 kept each event three times: in the log, in the trail, and in a queue for each collector that the nodes copied from each other and saved. A batch in a queue could be queued, sent, read,
acknowledged, settled or expired. With `audit = false` the saved queue was the only durable copy, so it had grown its own reserve files, a count of unsaved events, and a flush for which snapshots waited.
Three wrong answers remained:

| Case | Seen with 0.4.0 | Cause |
| --- | --- | --- |
| A clean restart of the group | Every block in force was exported again, with a time that the trail does not have | A successor repeated the allocations if it lacked batch 0 of its branch, and a clean restart begins a branch too |
| A new group | 99 to 116 of 300 blocks had two holders at the collector | No batch has the end of a group |
| A recovery | 3 to 11 allocations of the lost tail never got a release | An event left at its commit, before any disk had it |

## Options

None was benchmarked.

| Question | Option | For | Against |
| --- | --- | --- | --- |
| The cursor | One log position | Smallest | A node that fetched a snapshot has a gap that the backfill closes later. A position either waits for it, perhaps for ever, or skips it |
| | A set of settled ranges (chosen) | Merges by union, and is one range for each branch in practice | |
| `audit = false` | Keep the saved queues for it | No change for users | Keeps the whole second mechanism |
| | A trail in another directory, whose retention follows the cursors (chosen) | Backfill, reserve, the wait of snapshots and the implied releases come with it | The allocations in force stay on disk. It needs its own channel tag: its baselines would replace the records of a peer with `audit = true` |
| Refusals | In the trail | One source | A new format of the trail, and 180 days of events that no lookup reads |
| | One buffer for all collectors, saved and copied (chosen) | Keeps the promise for elections and restarts | A small part of the old exchange stays |
| The newest events | Only from files | No cache | A failed disk would stop the export, which it did not before |
| | A cache, behind the trail's last write unless that is a second old (chosen) | The trail has every exported event, so a lost tail can be inverted | Up to 200 ms more latency |
| A recovery's repeats | Only the inverse of the lost tail | Few events | Wrong if the former primary's disk takes no part |
| | Every allocation in force, keyed by the history's recovery time (chosen) | A later branch cannot be mistaken for a recovery | |
| The end of a history | Write the releases into the trail | Lookups would show them | The end is not known until every node has supplied its part, and sealed files never change |
| | Derive them when exporting (chosen) | No format changes, and every node derives the same events | A new group reads the previous one's whole trail once |

## Wrong guesses

- The inverse of a lost tail is not "release what the tail allocated". A recovery commits the batches that its winner held in the new branch, so both histories have them. And a tail that releases a block and
  allocates it to the same subscriber leaves that holding in force. The derivation therefore folds both histories from the fork.
- The old rule that a late batch is followed by the newer ones again cannot apply to every round. A branch whose ID is lower than its predecessor's, after a clock step, would repeat that one in each round.
  It applies only to batches from files and unrecorded ones.

## Result

| | 0.4.0 | Now |
| --- | --- | --- |
| Allocations at the collector after a clean restart, of 200 | Some with false times | 200 |
| Releases after a new group, of 300 | 0 | 300, and no block has two holders |
| Blocks without a release after ten recoveries, one run | 3 to 11 in some runs | 0 of 2,636 |
| Memory for an unreachable collector, by the limits in the code | 160 MiB for each | 10 MiB for all, plus the events since the last listing of the trail, the refusals, and one file for each sender |

Three nodes ran for 100 s under block churn and about 30 random faults: crashes, restarts, emptied disks, switchovers, stops of the group, recoveries, new groups, static mappings and collector outages.
A checker applied each collector's events by their times, without exact duplicates. One run each; IPFIX and syslog had the same counts.

| Program | Consistent events | Repeats of a recovery | Other repeats | Allocations of a block that another subscriber held | Releases without a holding | Blocks open once all had expired |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 29,878 | 3,416 | 460 | 3,403 | 0 | 332 |
| Now, the same seed | 37,070 | 3,337 | 0 | 0 | 0 | 0 |
| Now, `audit = false`, another seed | 30,894 | 8,126 | 0 | 0 | 0 | 0 |

On a trail of 20 million records over 2 million blocks, with an IPFIX collector on loopback, one run on an overloaded host: `ftnat export --holdings` took 5.2 s (3.4 s of user time) and 359 MiB, and
`--since` sent every record in 21.4 s (5.8 s) and 437 MiB. The releases of a new group use the first one's fold.

Tests: `ImpliedReleases.*` applies the events as a collector does, through random restarts, recoveries and new groups. `ExportSourceTest.*`, `ExportFromTrail.*`, `EventRecorder.*`, and
`ExportDelivery.TheMigrationOfVersion1KeepsEachCollectorsDueEvents`, whose fixture the classes of 0.4.0 wrote.

## Room for records of connections

Those need their own files and disk budget. A second `ExportSource` over these files, with a second `ExportCursor` for each collector, reuses the sender, the connection and the exchange of cursors.
`ExportState` keys its cursors by name, so it needs no new version for that.

## Limits

- An allocation that left from memory, while the trail's disk was failing, and that is in no surviving trail gets no release.
- A node that returns with a longer part of an ended history exports its real releases after the implied ones.
- A read of a backlog that hangs blocks that collector's sender until the disk returns or another node is the primary.

## A cursor that was never saved

`OperationsSyslog.WithoutATrailDueEventsOutliveASnapshotAndACrashOfAllNodes` once got 200 of 400 allocations. It had blocked `export-state` before the first
save, so after the crash the collector counted as new, and its cursor began at the next batch. A spool exists only while a collector is configured, so a node
without a saved first position now takes all of its spool as due. The first fix covered only a missing file, and the test failed again: the first save precedes the first batch. With the audit trail the same window remained, about 100 ms after a collector's first batch, since the
trail does not say when the collector was added. That first save now has the time, and a later process takes the first position from the trail.
