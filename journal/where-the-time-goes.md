# Where the time goes in a crash

The main job is the reference load (2M subscribers, 8M live connections, 20.5M table entries, 5 Mpps, 200,000 new connections a second) through a crash of the primary, until the group is protected again.

## After the speed work of 0.5.1

The method is that of [the first table](#before-it), with 161d30f8 and 756b5d5f alternated three times, both with `vfork()` in the bench. The host withheld at most 5.3 s of CPU time in a run.
161d30f8 still had the [margin of reserved ports](reservation-margin.md), which was then removed. That lengthens first packets' waits during slow syncs: [the later runs](figures-0.5.1.md#without-the-margin-of-reserved-ports) had a median outage of 3.5 ms, and six of 15 above 15 ms.

| Phase | Limit | Half | 90% | Last | Returning node: compute, network, waiting for a CPU, for the disk | Both survivors: the same |
| --- | --- | --- | --- | --- | --- | --- |
| Until the election | 1.7 ms | 2.5 ms | 3.8 | 4.3 | | |
| **The outage** | 2.1 ms | **2.7 ms** | 19.6 | 22.0 | | |
| The node starts | 0.3 s | 0.38 s | 0.43 | 0.46 | 1.0-1.2, 0, 0.5-0.8, 0-0.1 | 4.8-6.2, 1.9-2.0, 0.6-0.9, 0.2-0.3 |
| It downloads the state | 0.4 s | 0.71 s | 0.75 | 0.75 | 3.1, 0.7-0.8, 1.3-1.4, 1.1-1.3 | 7.5-7.9, 2.3-2.4, 2.1-2.3, 0.9-1.1 |
| It rebuilds its indexes | 0.4 s | 0.44 s | 0.51 | 0.56 | 8.2-8.7, 0.4, 4.2-5.1, 0.2-0.3 | 5.3-5.9, 1.9-2.0, 1.3-1.5, 0.2-0.4 |
| It replays, and finishes its snapshot on disk | 0.05 s | 0.11 s | 0.13 | 0.14 | 3.3-3.6, 0.4-0.5, 2.5-2.7, 0.4-1.4 | 6.4-7.1, 2.1-2.4, 1.4-1.8, 0.4-1.1 |
| **From its restart to `protected`** | 1.2 s | **1.7 s** | 1.8 | 1.9 | | |

The median outage is 1.3 times its limit, and the return 1.4 times, with no long tail. The extra streams' threads count as compute. In the alternated runs 756b5d5f had a median outage of 6.8 ms and a worst of 13.7, and returned in 4.0 to 6.3 s.
Its p99 was 0.65 to 0.84 ms and its p99.9 3.8 to 4.1, against about 1.9 and 22 in the first table. That difference is the bench's `fork()`, and no gain of the product.
The longest waits are now first packets during the download.

### What stands in the way

| Target | State | Obstacle, and the measurement that shows it |
| --- | --- | --- |
| Median outage of 2.5 ms, worst 5, at a threshold of 1 ms | 2.7 and 22 ms, at 5.5 to 5.9 | The election alone takes 2.5 ms with a timeout of 2, and the bench adds 0.5 by rounding up. First packets of about 2 ms are common, which raises the threshold. That those wait for the disks is [not shown](takeover-latency.md). A timeout of 1 ms gains 0.8 ms for a quarter more idle CPU time. The three outages of 11 ms and more, all in one run, were not traced |
| Longest wait of 20 ms | 20, 97 and 21 ms | Syncs on a disk that also takes a snapshot's copy [still reach tens of milliseconds](disk-under-load.md). The 97 ms were not traced |
| A crash with subscribers at their quota | Open | The margin gave 1.8 ms, but [took blocks that others needed](bugs/margin-exhausts-pool.md). Without another block, a freed port is usable only once its reservation is synced |
| 20 s at the carrier load | 21.1 s, 22.0 s, and once over 30, each with refusals | [Download 7.4 s, indexes 4.4, replay 8.2](parallel-transfer.md). Replay waited 28 s for a CPU in 33 CPU-s, and the disk took three logs beside the copy. In those three runs b54a21d8 refused more than 756b5d5f in two, while the host withheld 10 to 93 CPU-s from it and 3 to 5 from the other. So a regression is not excluded |
| Power loss in 7 and 8 s | The outage ends after 10.7 and 11.0 s | Three nodes read 2.1 GB each from one disk of 1.05 to 1.4 GB/s, so [the load alone takes 7.6 s](fast-start.md), and 5.1 for one node. The election came after 7.3 and 7.7 s, and [the first commit follows it by 0.75 s](log-tail-after-recovery.md). The last 2 s, after `protected`, were not traced |
| Ten storms without a refusal | Seven | [Each failure had a stall of over 25 ms](storm-refusals.md), two of them while the host withheld over 60 CPU-s |

[Separate machines](reference-state-on-separate-machines.md) showed no gain, since their network was the limit. Beyond the targets: [ten times the table](fast-start.md), [a second crash at the carrier load](parallel-transfer.md), and [the end of an overload](storm-refusals.md).
Periodic snapshots at the carrier load and a site's return were not measured after their fixes.

## Before it

**Method.** `tests/system/measure_crash_phases.py --set 'workload.fault_sequence[0].count=5'`, three runs of 756b5d5f, so 15 crashes. All three nodes and the generator shared one virtual machine with 32 vCPUs (AMD EPYC)
and one disk. Its host withheld at most 3 s of CPU time in a run. No run had a violation or a failed check. The size is full, but the nodes are not on separate machines.

A group has three machines, and each phase waits for one of them. So the columns "half", "90%" and "last" are over the 15 crashes: the 8th, 14th and 15th.
The last two columns are mean numbers of threads, from samples of `/proc` every 40 ms, as the range of the three runs. *Network* is the CPU time of the threads `link`, `bulk` and `fetch`, which includes loading the chunks.
Threads that sleep are not counted.

| Phase | Limit | Half | 90% | Last | Returning node: compute, network, waiting for a CPU, for the disk | Both survivors: the same |
| --- | --- | --- | --- | --- | --- | --- |
| Until the election | 1.7 ms | 4.3 ms | 5.8 | 5.8 | | Below the sampling interval |
| **The outage,** which includes that | 2.1 ms | **7.5 ms** | 12.0 | 12.2 | | The same |
| The node is down, as the workload demands | 1 s | 1.07 s | 1.10 | 1.11 | | 5.4-5.8, 2.0, 0.4-0.5, 0.2-0.3 |
| It starts, commits memory and reads its old log | 0.3 s | 1.88 s | 2.54 | 2.57 | 1.7-1.8, 0, 1.1-1.3, 0.6 | 5.2-5.4, 2.0, 1.3-1.5, 0.4-0.6 |
| It downloads the state | 0.4 s | 2.27 s | 2.49 | 2.51 | 1.0-1.1, 1.1-1.2, 1.0-1.2, 0.5-0.7 | 5.6-5.9, 2.7-2.8, 1.2-1.5, 0.4-0.5 |
| It rebuilds its indexes | 0.4 s | 0.84 s | 0.95 | 1.00 | 10.1-10.5, 0.4, 9.5-10.5, 0.1-0.2 | 9.1-10.0, 2.0, 2.1-2.5, 0.2-0.4 |
| It replays, and finishes its snapshot on disk | 0.05 s | 0.20 s | 0.27 | 0.29 | 6.0-6.2, 0.3-0.4, 2.3-2.8, 0.4-0.8 | 5.7-6.5, 1.9-2.1, 1.4-1.5, 0.5-0.7 |
| **From its restart to `protected`** | 1.2 s | **5.2 s** | 5.9 | 6.0 | | |

| Single packets, in us, for each run | Median | p99 | p99.9 | Maximum |
| --- | --- | --- | --- | --- |
| All | 22, 22, 21 | 2,327, 1,737, 1,884 | 25,690, 19,923, 22,282 | 182,896, 176,605, 139,193 |
| First packets | 91, 90, 78 | 3,047, 2,327, 2,523 | 27,001, 21,234, 23,331 | The same |

The bench's threshold for the end of an outage was 1.2, 5.5 and 1.3 ms, so the second run understates its outages. Three alternated runs of 6315789f, with the first bug fixes, had a median outage of 6.8 ms and a median catch-up of 5.0 s, within these ranges.

### How the limits are counted

They are estimates from the sizes, and none was measured alone.

| Phase | Count |
| --- | --- |
| Election | The timeout of 2 ms, less half a heartbeat interval, and one round trip |
| Outage | That, one more round trip for the first commit, and 0.3 ms for the backlog |
| Start | Zeroing 4.5 GB at 15 GB/s. The old log is not needed |
| Download | 1.25 GB at the 25 Gbit/s of a usual peer link. Loopback with several streams is faster |
| Indexes | The measured 8.6 CPU-seconds on the 20 CPUs that the survivors leave idle |
| Replay and disk | A few syncs, if the log is applied and the snapshot is written during the phases before |

So the outage takes 3.6 times its limit, and the return 4.3 times.

### Why the last ones were last

- **The machine is mostly idle.** Outside the rebuild, the nodes use 8 to 15 of 32 CPUs. The download is one stream, with one thread at each end, and no phase overlaps the next.
- **The start has the long tail,** 0.7 of the 0.8 s between the median and the last return. It takes about 1 s for a node that was restarted shortly before, and 2 to 2.6 s for one with a longer log, which it reads and then discards.
  That cause is inferred from the order of the crashes and from the code.
- **The rebuild waits for CPUs as long as it computes,** and the survivors' waits for a CPU rise from 0.5 to over 2 threads, since its threads use the workers' CPUs. Separate machines would not have that.
- **The outage** is too short for these samples. Eight crashes of a build with timestamps, which a model measured on another machine, had these medians: detection 2.3 ms, election 0.05, promotion 0.11, first commit 0.33, backlog 1.6.
  The survivors wait in all but the election and about half of the backlog. The slow crashes had a timeout that an earlier rebuild had raised, or a worker that ran 2 to 6 ms late on a shared CPU.
