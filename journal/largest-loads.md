# The largest loads

The targets are 2M connections a second on four workers, 5M through a crash, and 100 Gbps with 1M a second on the ring and on DPDK. The first part is the first attempt, which missed all of them, and [the second](#the-cause-replicas-on-the-primarys-cpus) found why.
[The third](#cpus-of-its-own-for-replay) passes the storm and `carrier.toml`.
[Performance](figures-before-0.5.0.md#connection-storm) has the results. These are single runs at 915d3a5c on a quiet 32-core AMD machine, not alternated with an older commit.
The runs of `overload-crash.toml`, `reconnect-storm.toml` and `carrier.toml` include 1.5 s of `perf record`. An earlier set at 863af532 says little, since its host withheld up to five cores.

## Where the time goes

Cores of each kind of thread, summed over the nodes, polling included.

| Load | Workers | Link | Replay | Dispatch | Generator | Its longest lag |
| --- | --- | --- | --- | --- | --- | --- |
| `overload-crash.toml` | 2.0 of 2 | 1.1 | 0.7 | 0.2 | 9 threads | 1 ms |
| `reconnect-storm.toml`, in the storm | 10 of 10 | 1.7 | 1.3 | 0.6 | 15 | 44 ms |
| `carrier.toml` | 8 of 8 | 2.2 | 1.7 | 0.6 | 15 | 21 ms |
| `carrier.toml --port dpdk` | 8 of 8 | 1.9 | 1.2 | 0.6 | 15 | 253 ms |

The workers are the limit in each. The replay lag stayed under 20 ms, and no run failed the `generator` check.
The generator has offered 15 Mpps with 107 Gbps delivered on the ring, and 5M openings a second with their retries. It has not been shown to complete 5M connections a second, 40 Mpps, or 100 Gbps through memif, since no group did.

No function has over 11% of a worker. `clock_gettime` has 8-11% with eight or ten workers, and 4% with two. Returns from interrupts have 3-6%. On DPDK, the memif driver and other unnamed code have 18%, and the port's own code about 16%.

## Roofline

A connection's five packets cost the workers about 2.4 us on this machine, where a prefetched line takes about 30 ns. A steady packet costs about 0.19 us, from 20.7 Mpps on four workers.

| Load | Workers' cores that it needs | It has |
| --- | --- | --- |
| 2M a second | 4.8 | 4 |
| 5M a second and 4 Mpps of data | 12.8 | 10 |
| 1M a second and 11 Mpps of data | 4.5 | 8 |

So the first two exceed their workers even without a refusal. The third should fit, and does not: eight workers accepted 0.71M a second. Once an overload has begun, each refused connection returns three more times, which can keep it going.
What began it was not traced. With 5M a second, 13 workers and about 18 generator threads would not fit on 32 cores either.

## The search holds far less than its trials

| Search, on four workers | Best trial of 2 s | Held for 20 s |
| --- | --- | --- |
| `connection-rate.toml`, strict | 0.516M a second, with a p99 of 7.6 ms | 0.343M, with 958 us. At 0.355M the p99 was 1,311 us |
| `uniform.toml`, stopped after 170 s | 20.7 Mpps, with 4.8 ms | 7.9 Mpps. 11.4 had a p99 of 1,081 us. 8.7 and 9.6 failed with a p99 under 300 us, on loss or a final backlog |

A trial of 2 s may have any p99, and the one of 20 s needs 1 ms. Most trials in between had 1.5 to 10 ms, at any rate.

Four workers failed trials at 0.52M a second, while two accepted 0.63M in an overload. Each trial starts from an idle group, whose workers share a thread. If they spread too slowly, the onset alone is an overload.
That is a guess: a search with `--set datapath.busy_poll_us=200` would test it.

## The storm of 2M a second

Nothing was refused as `overload`. But 221,000 first packets were dropped as `disk_wait` and 122,000 as `hold_timeout`. Three nodes shared one disk, and their service threads two CPUs, one of which takes the disk's interrupts.
Which of the two was the limit is unknown. `TMPDIR=/dev/shm` would tell.

[The DPDK port](dpdk-port.md#on-32-cores) has later runs on memif.

## The cause: replicas on the primary's CPUs

A temporary probe read the time stamp counter between the stages of each worker's step, and `schedstat` gave each thread's wait for its CPU. These are single runs with `busy_poll_us = 200`,
[deferred openings](deferred-openings.md), and all of the machine's memory touched once beforehand.

**The machine has 16 cores, not 32.** A loop of additions took 12.6 ms alone and 28.2 ms with all vCPUs busy. A cache line's round trip is 430 ns between most pairs. So each polling thread slows another.

| `carrier.toml`, cores of 8 workers | Before the crash | The 0.5 s after it |
| --- | --- | --- |
| Receive and transmit | 0.7 | 0.6 |
| Look up, judge and hold | 2.5 | 2.6 |
| Serve requests: 3.3M a second | 1.6 | 1.0 |
| Answers and release | 0.5 | 0.5 |
| Shedding | 0 | 0.6 |
| Expiry | 0.2 | **2.4** |
| Between steps, mostly waiting for the CPU | **2.4** | 0.2 |

Nothing in the workers scales negatively: no lock or shared line showed in the profile. Three things outside of them did.

| Cause | Evidence | Change |
| --- | --- | --- |
| A replica's workers helped with replay, and polled for 20 ms after each lane. In the bench they have the primary's CPUs | They did 0.1 to 0.2 cores of replay, polled for 0.5 to 0.7, and kept the primary's workers waiting for up to 3 ms at a time. Those pauses made bursts of log, which made replay lag again. Their polling was much of the clock's share in the earlier profile | The workers no longer replay. A lagging replica wakes threads of its own on `worker_cpus`, which sleep between rounds |
| The generator had 15 CPUs, and replay and all service threads 6 | With 10 and 11, and a table of 20M entries, no worker helped. 112 Gbps and 1.0M a second passed with a p99 of 475 us | The CPU plan reserves a CPU for each 340,000 connections a second of each replica |
| A new primary's sweeper started with a whole cycle of credit, and read 80M rows at once | The table's last column: it began an overload, with 303,000 refusals and an outage of 342 ms | It starts with no credit, and reads one page in a step that has time to spare, or else 4 pages a millisecond |

The first also explains why two workers accepted more than four held. `connection-rate.toml` at 1.0M a second passed with a p99 of 672 us, but in its second half, once expiry had begun,
the replicas helped, and the time between steps rose from 0.5 to 1.3 of the 4 CPUs. At 1.3M the same began an overload.

The storm's 342,000 packets that waited too long for the disk did not return: four runs on the disk dropped 0 to 11,000 that way, and 0.4.0 up to 24,000. Probably the guest kernel's first use of each page had stalled the disk's writers. That was not tested apart.

### No way to share the workers' CPUs passes the storm

The kernel was to put replay's further threads on idle CPUs (5d4c9b1f).
But in `connection-storm.toml` the primary's 16 workers kept 13 to 15 of those CPUs busy. The replay threads ran for 4.0 cores and waited for 4.3 to 5.0, and the lag reached 70 ms.

| Who helps replay | Refusals | Outage, ms |
| --- | --- | --- |
| **Threads of its own** | 2.9M, 2.2M, 0.13M | 1,009, 873, 6.8 |
| 0.4.0's workers, alternated with those | 0.07M, 0.72M, 0.14M | 36, 50, 33 |
| Any worker, with `busy_poll_us = 200`: on the disk, and on tmpfs | 0, 0.31M | 67, 27 |
| Workers, only while replay lags (bf0d3821), on another machine | 5.3M, 4.1M, 4.0M | 2,342, 1,352, 1,860 |

The last row kept the lag under 20 ms, but the workers waited for 14 to 17 cores, and established packets had a p99 of 114 to 382 ms, against 2 to 7 ms in the first. So it was taken back.
It also has a later change to when a polling thread yields, and the two were not measured apart. Neither was the first row measured with that change, or with `busy_poll_us = 200`.
The storm needs about 7 CPUs of workers and 6 for replay and the services, and the bench gives them 16 and 4. A run with `--workers 10` would show whether that division is the whole cause.
`carrier.toml`, `connection-rate.toml` and `overload-crash.toml` have enough replay CPUs on 32 vCPUs, so neither kind of help starts there.

### What still fails in `carrier.toml`

Both runs lost only packets of opening connections, 596 and 94. The disk wrote 410 to 450 MB/s throughout, also after the crash, while three nodes produce about 600. So the disk log fell behind, and the few connections
without a synced reservation waited for it. That is an inference: with a quarter of the table on tmpfs, the run passed. The whole table's files do not fit into that machine's memory.
The search stops at 0.93M a second, below what the workers can do: trials of 20 s at 0.97M and 0.99M failed with a p99 under 1 ms, for a cause that was not traced.

### Roofline

At 1.25M connections a second, with hardware threads that share cores, a connection with its five packets and 3.4 requests cost the workers 2.75 us:

| Stage | us |
| --- | --- |
| Serve the requests | 1.04 |
| Look up, judge and hold | 0.79 |
| Answers and release | 0.34 |
| Expiry | 0.32 |
| The ring, and shedding | 0.26 |

No function has over 7% of that. On a Xeon, a quarter is the page walks of about 24 prefetched lines. So four workers saturate at 1.45M a second, and 2M needs 2 us with time to spare: a third fewer instructions and lines.
Each replica's replay costs about 1.3 us, of which 36% is prefetching, `dispatch` 0.5 for all nodes, and the disk log 0.25. Without the polling link threads that is 6.1 us, against the target of 4.

5M a second would need 14 vCPUs of workers, 13 of replay, 4 for `dispatch` and the disk, 3 links and about 15 of the generator. That is 49, so `reconnect-storm.toml` cannot pass on 32.

### Not built

| Idea | Why not |
| --- | --- |
| The primary's own requests without messages, and no second parse | About 500 to 2,000 of 12,000 instructions, by the profile |
| A replica keeps each page's earliest deadline, so that a new primary reads only the due pages | In a steady state every page has an entry that is due within a second |
| A subscriber at the end of its block keeps a synced reservation in a spare block | Such subscribers are probably the 0.01 to 0.3% of `carrier.toml`'s openings that wait for the disks. It needs a logged choice, and allocates blocks [before the others are full](invisible-reservations.md) |

## CPUs of its own for replay

The storm had two causes. Three logs exceeded the disk, which [packing](packed-log.md) ends. And 16 workers left replay and all service threads four CPUs.
Each worker is about half busy, so no two fit on one thread, and each thread spins between its rounds. None of their CPUs is idle for a replica's threads.
Three machines have no such conflict, so the fix is in the bench: it gives the nodes fewer workers when replay lacks CPUs and fewer carry the load. The storm gets 10, and replay and the services 10 CPUs.

These are runs of `connection-storm.toml --duration 12`, strict, on quiet machines with 32 vCPUs (AMD EPYC). They were not alternated with 0.4.0, which has not run with 10 workers.
All but the last also had a patch that wakes an idle `dispatch` thread at a commit, and the third a trial yield in the workers.

| Workers | Log | Cores that workers, replay waited | Dropped as `overload` | Outage, ms | `slow_threshold_us` | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | Packed | 7.5, 6.8 | 5.7M | 1,020 | 7,254 | **Failed** |
| **10** | Packed | 0.3, 0.4 | 0 | 6.9 | 6,528 | Passed |
| **10** | Packed | 0.1, 0.0 | 0 | 3.7 | 2,829 | Passed |
| 10 | Not packed | 0.3, 0.3 | 0 | 3.8 | 4,767 | **Failed:** 23,495 packets waited too long for the disk |
| 9 | Packed | 0.4, 0.3 | 0.22M | 4.8 | 1,587 | **Failed,** before the crash. The generator was up to 332 ms late, for an unknown reason |
| **10**, on another machine | Packed | 0.3, 0.3 | 0 | 4.4 | 1,000 | Passed, with a p99 of 925 us |

Only the last run meets the target of 10 ms by its definition, since a higher threshold can understate an outage. The thresholds rose before the storm, when about half of the bins had a packet over 1 ms, and fewer with each second.
The idle reserver needs 10 s for 2M subscribers, and the warm-up took no longer, so those are probably disk waits. The target's ten runs in a row were not made.

`carrier.toml --duration 15` passed once, with 110 Gbps, 1.0M connections a second and no loss outside the outage. That took 12.8 ms at a threshold of 1,527 us, which **misses** the 10 ms.
The election took 2.5 ms and steady packets were at most 3 ms late, so the rest is probably disk waits. No periodic snapshot fell into that run.

| Not built | Why not |
| --- | --- |
| 16 workers on 8 CPUs | It keeps the workload's count, but each thread would be about 80% busy |
| A yield between the rounds | It shares the CPUs again, in time slices of milliseconds |

### The outage of 1,002 ms in `overload-crash.toml`

The guess was that the limiter refuses every opening in some milliseconds, which the bench counts as an outage. A floor of a tenth of its rate left one such bin instead of 13, and the outage stayed at 1,001.9 ms.
The constant value was the clue. A client whose SYN-ACK was lost in the crash repeats its SYN after 1 s, and the overload dropped excess SYNs unread, those of admitted connections too. It now reads the tags of the flow index first.

| | Outage, ms | Accepted each second | Verdict |
| --- | --- | --- | --- |
| Before; with the floor | 1,002; 1,002 | 0.96M; 0.99M | **Failed** |
| After, on another machine; with the floor | 25.9, 27.0; 44.8 | 0.82M, 0.91M; 0.83M | Passed |

The floor was not kept. The accepted rate is 5 to 15% lower, and the two rows are from different machines, so the look-up's share of that is unknown. At 60 ns for each of 1.1M refused SYNs a second it would be 3%.
If it is more, the look-up could be limited to the seconds after a takeover. Established packets had a p99 of 1.1 to 1.5 ms in all five runs, which still **misses** the 1 ms.

### The highest connection rate

`connection-rate.toml`, strict, on four workers. The fixed rates ran for 20 s with the search's seven generator threads, on a host that withheld nothing.

| Run | Without connection records | With them |
| --- | --- | --- |
| Fixed rates | 1.15M and 1.25M a second held, with a p99 of 729 and 688 us and about 9 us of CPU each | 1.10M **failed:** 136,668 refusals from 15 s on, when UDP entries begin to expire |
| One search each, from which the host withheld 11 and 38 s | 0.72M held, and 1.41M passed for 2 s | 0.68M held, and 0.99M passed for 2 s |

So the disk no longer limits the rate, but **no search has shown more** than the earlier 0.96M. These two failed trials of 20 s at 0.91M and 0.99M on their p99 alone, and others on refusals. Besides the host, a search meets the periodic snapshots
of all three nodes, at up to 1.5 GB/s, which a fixed run does not. The two were not told apart. **The records' cost is not settled:** 5% by the held rates, 30% by the short trials and over 12% by the fixed ones.
