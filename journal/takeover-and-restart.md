# The time that a takeover and a restart cost

## Problem

[A crash's outage](idle-cores.md#the-outage-without-waiting-entries) had a median of 3.7 ms against a target of 3, and first packets were held until 14 ms after a crash. New connections passed 16.0 s after
[a power loss](automatic-recovery.md#time), against 15. [A crashed node](catch-up.md) was protected after 5.5 s or more, against 3, and the stop and start from 0.4.0 took 11.3 s, against 10.

*Quiet* below is a machine with 32 vCPUs (AMD EPYC, Linux with `preempt=none` and a tick of 4 ms), on which the nodes share their CPUs and one disk. Each row there is **one run**, and all have the packed log.
*Busy* is 8 vCPUs of a Xeon machine with a load average of 80 to 170, where a takeover took 5 to 25 ms and no latency could be measured.

## The first sync after an election

The guess was right: an election leaves both dispatchers idle, and they slept for 10 ms. A commit now wakes an idle one. The first batch of an epoch is also synced without waiting for `disk_sync_interval_ms`.

Without waiting entries, no packet of the first 9 ms after five crashes took over 8.4 ms, and in three crashes none over 4 ms. The outage plus its threshold of 7.5 ms was 9.4 ms, against 13.6 to 14.8. The outage itself was 1.9 ms, which
that threshold understates.

The same delay was most of the window in which only the fence knows an epoch, and a power loss therefore needs `ftnat recover`. In the simulator, whose disks take at most 0.4 ms:

| Needs the operator | Before | With the wake-up | And the prompt sync |
| --- | --- | --- | --- |
| The survivors fail 2 ms after their takeover | 8 of 10 | 6 of 10 | 0 of 110 |
| Each machine fails at a random time within 30 ms | 18 of 600 | | 0 of 600 |

The window is now about one sync, so it remains on a real disk. The test with real processes was not repeated. Closing it needs a takeover that waits for a disk, or a fence that is trusted less.

## The outage, which is still missed

With `steering = "primary"` the traffic first goes to the survivor with the lower index, and then to the winner, which is the one with the longer log. If they differ, two nodes' workers want the same CPUs, and an unpacked worker with input
never yields. That was the guess for the second group of late packets. Three changes were tried, and **none was kept**.

| `crashes.toml` on the quiet machine, six crashes | Outages, ms | Threshold, us | p99 outside the outages, us |
| --- | --- | --- | --- |
| Without the wake-up, the prompt sync and the segments | 3.4, 4.2, 3.5, 3.7, 4.1, 3.9 | 1,000 | 1,228 |
| The kept changes, and an unpacked worker yields after 100 us (the machine's first run) | 35.0, 16.1, 7.1, 4.2, 4.5, 7.6 | 1,464 | 2,080 |
| Also a time slice of 100 us by `sched_setattr`, `SCHED_IDLE` for a load, and other priorities for the disk and the audit backfill | 4.2, 4.1, 3.2, 3.5, 4.1, 4.4 | 4,557 | 200 |

| The same rates with 500,000 subscribers and 1.5M connections, eight crashes | Median and worst outage, ms | p99, us |
| --- | --- | --- |
| The kept changes | 2.9, 3.7 | 1,474 |
| With the yield | 3.1, 4.0 | 1,523 |
| With the yield and `SCHED_IDLE` | 3.8, 5.7 | 241 |

All three of those failed `loss`, and their reports were not kept. A tenth of that workload on the busy machine lost nothing, but was refused 93 first packets, nearly all by the port quota, which `is_strict` does not allow.

- Without the yield, two of the four crashes whose bins were printed held established packets for 6 to 8 ms, and with it none of six did. That supports the guess, but those packets were sent before the election ended, so they hardly lengthen an outage.
- **The p99 of over 1 ms is the rejoining node's rebuild,** whose threads get whole ticks on the serving node's CPUs. `SCHED_IDLE` removes that, but any busy process could then starve a catch-up, and nodes with their own machines gain nothing.
- The p99.9 of established packets stayed at 10 to 29 ms, and the generator was up to 15 to 40 ms late, in every variant. The cause is unknown.
- The elections took 2.2 to 3.0 ms, and the waiting packets left about 1 ms after that with the small state, and 1.5 to 2 ms after it with the whole one. That interval is what misses the target. One part of it is known:
  on the busy machine a worker took about 100 page faults of 2.3 us at a takeover, mostly in buffers that grow on the heap.

## The copy of a fetched state

The queue between the download and the disk had a vector for each chunk of about 220 KB. So the download took a page fault for each 4 KiB, and the disk got short, unaligned writes. The queue now has segments of one huge page.
The rows that a fetch replaces are cleared on all CPUs of a load.

| `power-loss.toml` on the quiet machine, seconds from the crash | Without both | With both | And the disk thread at normal priority, the backfill at a low one |
| --- | --- | --- | --- |
| The logs of 2.1 GB are loaded | 7.9 | 7.4 | 7.3 |
| From the election until the download starts | 0.7 | 0.4 | 0.4 |
| The download alone | 4.4 | 3.6 | 3.3 |
| A replica has the state: established connections pass | 14.5 | 13.0 | 12.4 |
| It starts the last sync of its snapshot, after which new connections pass | 17.4 | 13.4 | 12.7 |
| `protected` | 20.4 | 14.5 | 13.5 |

The target is met, in these single runs. The priorities were not kept: their gain is within the noise, and the run of crashes that had them had 11,213 disk waits against 2,885 and 4,229.
The packed log has half of the bytes and loads hardly faster, so the load is probably bound by the CPUs that three nodes share. Sending to one replica at a time was not built, since it would help only nodes that share a disk.

`catch_up_s` was 4.3 to 5.9 s before, and 3.9 to 6.4 and 3.7 to 5.4 s in the other two runs of crashes, so **no gain is shown and the target is missed**. The snapshot is now on disk when the rebuild ends, where it came 0.2 to 0.8 s later.

| Step | Seconds |
| --- | --- |
| Commit the memory | 0.3 |
| Read the node's own log, for its position and audit records | 0.7 to 1.7 |
| Download | 1.8 to 2.5 |
| Rebuild the indexes | 0.5 to 0.9 |

Reaching 3 s needs both of the steps that [were not built](catch-up.md#a-node-that-has-kept-its-disk): no read of the whole log, and two threads at each end of the download.

## The start from 0.4.0

Three nodes with 9.7M entries each, on the busy machine, one run each:

| Change | Until a node is the primary | CPU time of all nodes |
| --- | --- | --- |
| Before | 6.3 s | |
| The overlay's files on huge pages | 6.2 s, under `perf record` | 31 s |
| The tables that depend on the policy are committed first; the sort prefetches both cache lines of a row; the rebuild prefetches the rows | 4.2 s, likewise | 24 s |

The first load had read each of those tables' pages before writing it, so every 4 KiB cost two faults and a TLB shootdown. It fell from 0.76 to 0.38 s, and the sort from 1.3 to 0.7 s. The overlay's gain does not show in that table, but alone,
writing and freeing a file of 1.3 GB took 0.99, 1.01 and 0.96 s before, and 0.28, 0.24 and 0.24 s after.

## Tests that depended on the order of events

The wake-up changes the simulator's sequence of random draws, and four tests then failed.

| Test | Its assumption | Now |
| --- | --- | --- |
| `DurabilityTest.SurvivesATakeover` | Node 1 wins | Either wins, and must have the higher of both durable batches |
| `HistoryTest.ALogWithACorruptBatchIsNoSecondState` | The last byte of every log file is a torn write | Only that of the last file |
| `RejoinTest.AFetchingNodeDoesNotVoteByTheBatchesThatItHasLost` | Both replicas have the same log at the cut | It waits for that. It still fails without its rule |
| The mutant `vote_before_catch_up` | One of 300 seeds of `restart_beside_old_primary` exposes it | `lose_acknowledged_batches`, in which 3 of 40 do |
