# Runs on the way to 0.3.0

[Performance](../docs/performance.md) has the current figures and their commands.

## Each fault at 234a50c

The outage in ms, and the packets lost. `old` is 0aefc6b, `pool` has 3,000 addresses, and `after` is `crash-after-false-alarm.toml`.

- old1: 25.934/124697 27.063/129218 23.909/116698 31.157/125866 25.327/123778 24.988/120301 24.437/116150 26.172/125620 27.325/114518 25.783/127304
- new1: 2.74/4450 3.111/4253 9.639/6020 6.993/4662 13.144/6107 4.889/4947 13.216/4521 4.606/5044 3.6/6010 19.277/5633
- old2: 25.427/122822 26.116/126275 29.404/123542 25.537/123005 25.63/124052 26.398/126083 29.921/120797 24.618/119093 24.967/122052 26.32/127610
- new2: 2.932/4712 11.563/6639 2.061/5033 8.387/4230 2.836/6529 2.696/6437 13.335/4956 2.361/5190 8.539/5473 2.037/6079
- old3: 23.494/115238 24.679/117834 24.099/117554 24.571/118137 25.902/126482 32.834/123059 29.277/117294 25.829/123270 26.293/125707 25.175/121162
- new3: 2.326/6473 2.854/4849 2.626/5727 2.255/5529 2.635/6133 2.751/6143 5.585/5998 9.22/4721 8.514/5629 2.409/5238
- pool1: 5.659/6499 2.583/4989 2.359/4706 13.774/6570 13.695/5094 4.012/5893 14.608/4800 3.748/4264 15.368/6001 2.759/6576
- pool2: 5.498/5133 14.572/4975 4.445/5260 10.433/5427 1.92/5121 2.166/5907 6.578/5925 2.479/4754 2.056/5191 3.77/6397
- pool3: 2.31/5105 8.61/5794 2.844/5656 8.462/4913 13.213/4367 9.651/5129 12.802/5324 9.831/4288 19.543/5797 14.11/5642
- replica (median 18.67): 47.109/0 46.627/0 0.0/0 34.792/0 14.225/0 25.094/0 0.0/0 0.0/0 0.0/0 23.115/0
- single (32 in the workload's order, median 3.78, 83193 lost): 3.259/0 0.0/0 1.756/0 0.0/0 2.022/1 3.679/0 0.0/0 3.282/0 0.0/0 17.403/1424 43.682/0 2.791/0 3.88/1794 0.0/0 20.858/11323 0.0/0 34.464/17990 13.477/0 31.931/9917 0.0/0 11.396/0 30.429/5860 9.202/0 28.107/0 18.551/10337 18.261/10062 18.671/11522 2.007/0 10.677/2963 0.0/0 2.729/0 32.767/0
- after (false alarm, crash, alternating; 22863 lost): 4.474/0 2.626/6087 2.596/0 2.753/5823 2.729/0 8.468/5354 7.284/0 2.271/5599

A crash of the primary takes either 2-4 ms or 5-20, and loses the same packets in both cases. A replica's crash loses none, yet delays some for up to 47 ms.
So the longer outages may come from the end of the crashed process on the shared machine, and not from the takeover. That is not tested.

With cold standbys at `--scale 0.1`, the fault suite passed 6 of 6 runs with `lease_ms = 12`, but had at least three unplanned takeovers.

The simulator passed 99,997 of the seeds from 2,000,000 on. None of the other three has a wrong translation:

| Seed | Failure |
| --- | --- |
| 2053095 | After all nodes pause for 300 ms, a replica discards a new fragment report as expired, and one fragment is lost |
| 2077386 | After all three disks are lost, the new group uses an epoch of the erased one |
| 2083918 | Cold replicas with a log of 33,519 bytes never become protected |

# Commit c08a707

## Main figures

`scripts/measure` builds the checked-out commit and measures these rows, in about 20 minutes. Each result is one run.

| Figure | Measured | `ftnat bench` |
| --- | --- | --- |
| Outage after a crash of the primary | Median 2.8 ms, worst 12.3 ms in 10 crashes; 73,797 packets lost, 0 connections broken | `workloads/crashes.toml` |
| Latency | Median 2.6 us, p99 92 us; first packets: median 46 us, p99 152 us | `workloads/kenmare.toml` |
| False alarms | 1,000 faults, 757 elections: 0 packets lost, 0 snapshots fetched | `workloads/false-alarms.toml` |
| Outage after a crash in a connection storm | 1,153 ms; 22,952,317 packets lost, 0 connections broken (**failed:** `outage`, `loss`) | `workloads/connection-storm.toml --set workload.is_strict=true` |
| Highest packet rate, uniform traffic | 13 Mpps, on 9.2 cores of all nodes | `workloads/uniform.toml --find-max-rate --hold-connection-rate --workers 4` |
| Highest connection rate | 0.521M/s, on 9.9 cores of all nodes | `workloads/connection-rate.toml --find-max-rate --set workload.is_strict=true` |

A [highest rate](../bench/README.md#highest-rate) held for 20 s with a p99 of at most 1 ms. Both are for 4 workers. The best trial of 2 s passed 17.8 Mpps, so
the target of 8 Mpps for each core of the primary is **missed**. Earlier commits passed 20-28 Mpps in such trials, but were not alternated with this one.

With a fuller pool, `crashes.toml` with `count = 3` and `--set workload.nat.external_address_count=3000` had outages of 2.2, 12.1 and 1.9 ms.
In 49 s, 956 first packets waited for a disk, and the first packets' p99 was 154 us.

## Against 0.2.0

Three alternated runs of `kenmare-failover.toml --duration 13`, each version with its own bench.

| Figure | 0aefc6b (0.2.0) | c08a707 |
| --- | --- | --- |
| Outage (ms) | 25.5, 25.3, 25.5 | 2.9, 10.9, 3.8 |
| Packets lost | 108,675, 110,921, 110,969 | 1,158, 1,677, 1,458 |
| Median latency (us) | 2.3, 2.2, 2.0 | 2.7, 2.6, 2.1 |
| p99 (us) | 86, 87, 82 | 88, 87, 82 |
| First packets: median (us) | 41, 43, 42 | 41, 39, 42 |
| First packets: p99 (us) | 158, 150, 128 | 150, 139, 128 |
| First packets that waited for a disk | 0, 0, 0 | 67, 73, 57 |

## Connection storm

The storm offers 2M new connections a second for 5 s, and the primary crashes in it. The target, an outage of 100 ms and no refusal, is **missed**,
and so is the 1 s of [P5](../docs/concepts/guarantees.md#promises). Outside the crash's outage, no packet of an established connection was lost.

| `datapath.steering` | Outage | First packets refused | Also |
| --- | --- | --- | --- |
| `"primary"` | 1,153 ms | 22.5M | |
| `"spread"`, with `--duration 12` | 2,123 ms | 19.6M | The outage began 0.6 s before the crash, 2,727 ms in all. Another had not ended when the run did |

Without `is_strict`, the earlier commit 665ef6e [had outages of 1,693, 35 and 48 ms](figures-0.2.0.md#against-the-first-release) and dropped at most 0.55M packets as `overload`.

## On a contended host

The host is shared. In the runs above it withheld less than one vCPU on average. In these it withheld 4-8 of the 32.

| Workload | Result |
| --- | --- |
| `crashes.toml` | **Failed** without a report after 130 s. A node was still catching up, and its disk was not syncing the log |
| `kenmare.toml` | **Failed:** 498,269 of 149M packets lost, and 3 elections. Median 2.8 us, p99 6.3 ms |
| `false-alarms.toml` | No result: stopped after 330 s |
