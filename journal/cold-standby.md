# A cold standby that keeps its indexes

## Problem

A cold replica held only rows, and rebuilt every index at a takeover: 0.3-0.6 us for each of 21M entries and core. With 8
workers, two runs of the fault suite each had an outage of 1.08-1.09 s. Only about 1.4M rows change between two increments.

Loading an increment also overwrote rows without pre-images, so it aborted the replica's own disk snapshot. On a slow disk
none ever completed.

## Options

| Option | Result |
| --- | --- |
| More CPUs for the rebuild | Built earlier ([hot-standby.md](hot-standby.md)). The cost still grows with the table |
| Replay in the background | That is a hot standby |
| Link each increment, and rebuild after a full snapshot | Not built. Every change of primary brings a full snapshot, and a takeover would wait 2 s for that rebuild |
| **Treat every snapshot as a diff against the held rows** | Chosen |

The comparison only reads, so a takeover does not wait for it. The changed rows are then unlinked, stored and linked in steps
of a few milliseconds. Between steps the committed log goes to the disk, and a waiting takeover moves the work to the workers' CPUs.
The rows are stored like a batch, with pre-images, which also fixes the aborted disk snapshots.

A new primary that was cold has most connections in the same slots, so its full snapshot of 21M entries differed in 1.6-3.9M rows.

## Figures

`kenmare-failover.toml --set replication.standby=cold`, on 32 vCPUs that other work kept at a load average of 29-47. The generator
fell behind in every run, so the bench failed them all, and it may have offered less than the stated load at a crash. None had a violation.

| Workers | The two outages (ms) | Generator's lag (s) |
| --- | --- | --- |
| 8 | 132, 233 | 0.5 |
| 4 | 163, 1,074 | 4.6 |
| 4 | 749, 239 | 1.1 |
| 4 | 92, 154 | 15 |

An increment of 1.3-1.6M changed rows took 150-600 ms to apply on 4 threads.

## A log that fills up

The replica replayed once three quarters of the log's bytes were in use. At 5,000 packets a second the batches are under
256 bytes, so the index filled first, and no later snapshot's cut could ever arrive. Counting the index too was not the whole fix: a batch
may be a third of the log, and does not fit one that is 74% full. The log now also reports a refused append.

The first version replayed all of the excess in one round. With 4 workers that took 1,156 ms, during which nothing reached the disk.
