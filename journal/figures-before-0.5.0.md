# Runs from 0.3.0 until shortly before 0.5.0

This was the performance page until the release was measured. [Performance](../docs/performance.md) has the current figures.

Unless a section names another, the figures are from commit 234a50c, on virtual machines with 32 vCPUs (AMD EPYC, Zen 3). The three nodes and the
generator share one machine and use the [ring port](../src/port/ring/README.md) (shared memory, no NIC). Frames have their full size, every packet is
checked, and no report has a [violation](../bench/traffic/README.md#violations).

The **reference load**, `kenmare.toml`, is 2M subscribers, 8M live connections, 5 Mpps at 41 Gbps and 200,000 new connections a second,
on 16 workers. Settings are the defaults of the measured commit unless a command says otherwise. At 234a50c, `busy_poll_us` was 200; it is [now 0](#sleeping-or-polling).

## Main figures

`scripts/measure` builds the checked-out commit and measures these rows, in about 20 minutes. The next three sections have newer runs of the latency, the outage and the packet rate.

| Figure | Measured | `ftnat bench` |
| --- | --- | --- |
| Outage after a crash of the primary | Median 3.4 ms, worst 19.3 ms in 30 crashes; 0 connections broken | `workloads/crashes.toml` |
| Latency | Median 2.3 us, p99 93 us; first packets: median 44 us, p99 156 us | `workloads/kenmare.toml` |
| False alarms | 1,000 faults, 768 elections: 594,481 packets lost, 0 snapshots fetched (**failed**, [on a contended host](#on-a-contended-host)) | `workloads/false-alarms.toml` |
| Outage after a crash in a connection storm | 20.8, 25.9 and 2,004 ms; 0 connections broken (**failed:** `loss`, and once `outage`) | `workloads/connection-storm.toml --set workload.is_strict=true` |
| Highest packet rate, uniform traffic | 14.1 Mpps, on 7.7 cores of all nodes | `workloads/uniform.toml --find-max-rate --hold-connection-rate --workers 4` |
| Highest connection rate | 0.93M/s, on 9.6 cores of all nodes ([at 5d4c9b1f](#connection-storm)) | `workloads/connection-rate.toml --find-max-rate --set workload.is_strict=true` |

A [highest rate](../bench/README.md#highest-rate) held for 20 s with a p99 of at most 1 ms. Both are for 4 workers. The best trials of 2 s passed 17.4 Mpps and 0.99M connections a second.
Searches vary widely: [five at a slightly earlier commit](packet-rate.md#result) had 94% of 0.2.0's packet rate, and one held 19.8 Mpps.

## Sleeping or polling

[`busy_poll_us`](../docs/internals/architecture.md#cpu-use-under-a-light-load) trades CPU time for latency. 0.4.0 (2a8fb0b0) polls, as `busy_poll_us = 200` does now. Each version ran its own bench three times, alternately,
on an AMD EPYC virtual machine in which a sleep costs about 33 us. The new one is a few commits before ba750323. Both workloads at full scale had `--set workload.prefill_waiting_entries=false`. No run lost a packet outside an outage.

| Workload | Figure | Default | 0.4.0 | Target |
| --- | --- | --- | --- | --- |
| `kenmare.toml --duration 5` | Cores of all nodes | 7.3, 7.1, 8.0 | 20.7, 20.9, 20.7 | 5: **missed** |
| | Median latency of first packets | 80, 77, 74 us | 55, 54, 50 us | 100 us: met |
| | Median latency of all packets | 19, 19, 20 us | 3, 3, 3 us | |
| | Their p99 | 166, 154, 166 us | 128, 121, 112 us | |
| `kenmare.toml --scale 0.02 --duration 4`, which is 0.1 Mpps | Cores of all nodes | 2.5, 2.6, 2.2 | 14.8, 14.7, 14.7 | 1.5: **missed** |
| | Median latency of first packets | 287, 291, 311 us | 55, 47, 45 us | |
| `crashes.toml` with `count = 4` | Median and worst outage of the 12 crashes | 6.7, 8.6 ms | 2.9, 10.0 ms | 3 ms: **missed** |
| | p99 outside the outages, while the crashed nodes rejoin | 2.8, 2.7, 2.8 ms | 135, 133, 124 us | |

The outage in this table depends on the missing waiting entries, as the next section shows.

## Outage with and without waiting entries

Each run is `crashes.toml` with `count = 4`, at d6ccc8c9, on a quiet machine with 32 vCPUs (AMD EPYC) whose memory had been touched once. All passed, and none lost a packet outside an outage.
*Without* means `--set workload.prefill_waiting_entries=false`, *tmpfs* means `TMPDIR=/dev/shm`, and *polling* means `--set datapath.busy_poll_us=200`.

| Setup | Crashes | Median and worst outage | `slow_threshold_us` | First packets that waited for a disk | p99 outside the outages |
| --- | --- | --- | --- | --- | --- |
| Default | 8 | 3.7, 6.3 ms | 1,000, 1,000 | 0.02%, 0.02% | 1.1, 1.0 ms |
| Without | 8 | 7.4, 9.8 ms | 7,227, 6,819 | 1.0%, 0.8% | 0.6, 0.7 ms |
| Without, tmpfs | 8 | 9.4, 11.2 ms | 5,289, 4,851 | 1.5%, 1.1% | 1.5, 1.2 ms |
| Without, polling | 4 | 4.0, 5.4 ms | 10,068 | 1.2% | 2.8 ms |
| Without, tmpfs, polling | 4 | 7.0, 8.7 ms | 6,597 | 0.6% | 2.8 ms |

The target of 3 ms is **missed**. Only the first row can be compared with it, since a threshold above 1,000 understates an outage. In that row each election took 2.2 to 2.8 ms, and the losses ended within 1.8 ms.
The other rows probably measure first packets that wait for a disk until about 14 ms after the crash. [The journal](idle-cores.md#the-outage-without-waiting-entries) has the evidence.

In every run, the p99.9 of established packets was 8 to 19 ms, outages included, and the generator was up to 14 to 26 ms late. The slowest first packet outside an outage took 227 to 284 ms on the disk, and 24 to 36 ms on tmpfs.

## Packet rate and large policies

These are single runs of `--find-max-rate`'s trials at fixed rates, with four workers, on AMD EPYC virtual machines whose 32 vCPUs are 16 cores. The large policy is
`--set workload.nat.class_count=256 --set workload.nat.firewall_rule_count=32000 --set workload.nat.exempt_prefix_count=65536`. The last two rows are without waiting entries, and their host withheld some CPU time.

| Workload | Default policy | Large policy |
| --- | --- | --- |
| `uniform.toml --workers 4` at 16 Mpps for 10 s | No loss, a p99 of 283 us, 8.2 cores of all nodes. On a contended host, 14.2 Mpps delivered | |
| `uniform.toml --workers 4`, delivered of 20, 23 and 26 Mpps for 2 s | 16.3, 22.3, 19.0 | 19.9, 21.8, 20.1 |
| `connection-rate.toml`, delivered of 3, 4, 5 and 6 Mpps, with 0.2 connections for each packet | 3.0, 3.9, 4.1, 4.4 | 2.9, 3.8, 4.3, 4.8 |

An earlier run of 20 s at 16 Mpps, at 0a62f8f3, had a p99 of 8.4 ms. The target of 40 Mpps on 8 cores is **missed**. The large policy's cost is below the noise of these runs. [The journal](rate-that-holds.md) has the profile and the causes of the stalls.

Twice VPP's rate for each core is **missed** too, in a smaller comparison than the target's: one worker and 2M connections, three alternated runs on six vCPUs of a loaded Xeon machine.
VPP's `nat44-ed` (a development build after 26.06, with huge pages) forwarded at best 1.55, 1.43 and 1.36 Mpps on one core. `uniform.toml --scale 0.25 --workers 1 --headers-only` delivered 3.96, 3.85 and 3.71 of the 4 Mpps
offered, on 3.8, 3.6 and 3.1 cores of all nodes, and **failed** `loss` in the last two. That is 0.7 to 0.9 times VPP's rate for each core.

## Faults

Each of the first three rows is three runs of ten crashes, and the first two were alternated. 0.2.0 ran its own bench, on `thirty-crashes.toml` with
`count = 10` and `during = "transmit"`. No run refused a connection.

| Fault | Median outage | Worst | Within 15 ms | Median packets lost |
| --- | --- | --- | --- | --- |
| A crash of the primary in 0.2.0 (0aefc6b) | 25.8 ms | 32.8 ms | 0 of 30 | 123,032 |
| `crashes.toml` | 3.4 ms | 19.3 ms | 29 of 30 | 5,501 |
| The same with a pool that is 68% full: `--set workload.nat.external_address_count=3000` | 6.1 ms: the target of 4 is **missed** | 19.5 ms | 28 of 30 | 5,226 |
| `replica-crashes.toml` | 18.7 ms | 47.1 ms | 5 of 10 | None in any |
| `single-faults.toml` | 3.8 ms | 43.7 ms | 21 of 32 | 0 |
| The crashes of `crash-after-false-alarm.toml` | 2.7 ms | 8.5 ms | 4 of 4 | 5,711 |

`slow-disk-switchover.toml` lost no packet. In `kenmare.toml`, 1,415 of 6M first packets waited for a disk.

`scripts/fault-suite` **fails**. With the default modes it refused 900 first packets, and one run at commit 2c7b8eb passed. With cold standbys at `--scale 0.1`,
some runs refuse up to 540, and a primary that pauses for 15 ms of every 17 delays packets for up to 1.2 s.

## Recovery and sites

On a quiet 32-core machine, on which the nodes share their CPUs and one disk. The migration and the loss of a site have three runs each, and the other rows one.

| Figure | Result | Command |
| --- | --- | --- |
| All three nodes crash at the reference load, with 20.7M rows: from their start until established connections pass; until two disks take new ones; until `protected` | 13.7, 16.0 and 16.8 s | `ftnat bench workloads/power-loss.toml` |
| A crashed node is protected again at the reference load: with its disk, twice; with an empty one | 5.6 and 5.5 s; 4.0 s | `catch_up_s` of `workloads/kenmare.toml` with a crash |
| The same with its disk, and 20 ms between the nodes | 8.9 s | The same under `delay_relay 10` |
| The start from a clean stop of 0.4.0 with 19.4M entries, until a node is the primary | 5.8, 5.8 and 5.8 s, after a stop of 5.5 s | `scripts/measure-migration` |
| 18 restarts for an upgrade, a rollback, a larger table and a new key, at the reference load | No packet lost | `ftnat bench workloads/planned-changes.toml`, without its reloads |
| All of those changes and six reloads, with seven crashes among them | Passed, with no broken connection. The crashed nodes were protected after 5.7 to 9.9 s, and once after 20.6 s | `ftnat bench workloads/planned-changes-with-crashes.toml` |
| The first workload's reloads of inside prefixes, `filtering` and the block size | No packet lost | The same, with only those |
| The primary's site is lost, 20 ms from the others: established connections, median of five | 16.7, 17.2 and 17.4 ms | [`workloads/site-losses.toml`](../docs/deploy/sites.md#distance) with `--scale 0.1 --workers 4` |
| The same, until the new primary serves | 74.9, 75.3 and 76.0 ms | The same |

The power loss's times come from the nodes' logs, since that run was ended before its report. In four earlier runs no port was bound twice, and the lost tail broke 24 to 157 of 8M connections.
Their packets stay lost. First packets also wait for a disk until their subscribers have reserved ports again, which takes 1 s for each 200,000 subscribers. The bench counts that as part of the outage.
The catch-up with `workloads/carrier.toml` has not been measured.

## A fleet in three sites

One run at e748be2f had 48 virtual machines with 8 cores, in three sites with a round trip of 5 ms between them, and 48 shards of `kenmare.toml --scale 0.02 --workers 2 --headers-only` [through the tunnel](../bench/fleet/README.md).
No connection of 7.68M broke. The network stalled for up to 350 ms by itself, and `slow_threshold_us` was 24 to 38 ms. [The journal](fleet-in-three-sites.md) has the method.

| Silent loss | The worst shard's outage in each of five, ms |
| --- | --- |
| A machine | 58, 15, none, none, 80 |
| A whole site | 53, 113, 42, 210, 60 |

The run **failed** on `loss`: when a site returned and all shards fetched at once, some lost up to 2,113 packets.

## Connection storm

These runs are of commit 5d4c9b1f, on a quiet machine with 32 vCPUs on 16 cores (AMD EPYC), whose memory had been touched once. The three nodes share one disk, which sustained about 430 MB/s.
The primary crashes in each but the first, and none had a violation. Every target is **missed**, and `slow_threshold_us` was above 1,000 in each, which can understate an outage.
`scripts/measure --rows` has each workload at its full duration. [The journal](largest-loads.md) has the profiles.

| `ftnat bench` | Target | Result |
| --- | --- | --- |
| `connection-rate.toml --find-max-rate`, strict | 2M connections a second at 4 us of CPU each | One search: 0.93M at 10.3 us, with a p99 of 479 us. Trials of 2 s passed 0.99M |
| `carrier.toml --duration 15`: 100 Gbps and 1M a second | No refusal, and 10 ms | Two runs: 112 Gbps and 1.0M a second on 13.5 cores, with a p99 of 463 and 483 us and nothing dropped as `overload`. Latency was normal 7 ms after the crash. **Failed:** 94 and 596 packets of new connections were lost, and the outages count as 54 and 314 ms. The three logs need about 600 MB/s of that disk |
| The same on tmpfs, with `--duration 7`, the crash at 4 s and `prefill_waiting_entries = false`, so about 25M entries | | One run: passed, with an outage of 11.8 ms |
| `connection-storm.toml --duration 12`, strict: 2M a second for 5 s | No refusal, and an outage of 10 ms | Three runs: 2.9M, 2.2M and 0.13M refusals; outages of 1,009, 873 and 6.8 ms. 0.4.0, alternated: 0.07M, 0.72M and 0.14M; 36, 50 and 33 ms |
| `reconnect-storm.toml --duration 12`, on tmpfs: 5M a second for 5 s | No refusal, and 20 ms | One run: 61M refusals, retries included, and 804 ms. It would need about 49 such vCPUs |
| `overload-crash.toml`: 1.6M a second on two workers | A p99 of 1 ms for established packets | One run: 0.99M a second accepted. A p99 between 1.0 and 1.5 ms, and no established packet lost outside the outage. **Failed:** refusals prolonged the outage to 1,002 ms |

In `connection-storm.toml`, the replicas' replay competes with the primary's 16 workers for the same CPUs, and falls up to 70 ms behind.

## Every node forwarding

With `--set datapath.steering=spread`, one run each at commit c08a707.

| Workload and options | Result |
| --- | --- |
| `kenmare.toml --duration 10` | No loss. Median 2.5 us, p99 299 us; first packets: median 141 us, p99 434 us |
| `crashes.toml` with `count = 3` | Outages of 2.0, 8.3 and 3.7 ms; 7,942 packets lost |
| `crash-after-false-alarm.toml --max-outage-ms 50` | The four crashes took 2.4, 3.0, 2.2 and 9.7 ms; 15,166 packets lost |
| `scan.toml`: 2M unsolicited packets a second | No loss. Median 2.3 us, p99 50 us |
| `gigabit-flows.toml`: twelve downloads of 1 Gbit/s | No loss. Median 1.4 us, p99 19 us |

## NAT64

These are from one run on a busy machine with 32 vCPUs (Xeon, 2.8 GHz), so the times are rough. One thread has about half of IPv4's packet rate, which **misses** the target of 70%.

| Figure | IPv4 | IPv6 | Command |
| --- | --- | --- | --- |
| A steady packet on one thread, among 8M connections in random order | 125, 142, 155 ns | 221, 298, 292 ns | `packet_path_benchmark --benchmark_filter='open_\|forward_'` |
| A connection's first packet, with 2M new subscribers | 1.5 us | 2.4 us | The same |
| Instructions of a steady packet; of a connection's life; of its replay | 270; 9,137; 4,416 | 631; 15,357; 4,794 | `scripts/test ^Instructions` |

At d6ccc8c9, on a quiet machine with 32 vCPUs (AMD EPYC), one run of `ftnat bench workloads/kenmare-failover.toml --set workload.ipv6_share=0.5` passed. That is the reference load with half of its subscribers on IPv6.
It delivered 4.97 Mpps on 9.0 cores of all nodes, checked 351M packets, broke no connection and lost no packet outside its two outages. Those took 16.8 and 5.8 ms, with a `slow_threshold_us` of 1,173.

The packet rates of two saturated workers have not been compared. Three runs each of `uniform.toml --workers 2` with IPv4 and with IPv6, on a contended host, all exceeded their timeout of 28 s.
By then IPv4 had opened its 8M connections, and IPv6 about 5M.

## DPDK

`ftnat bench WORKLOAD --port dpdk` uses [memif devices](../bench/dpdk/README.md), with `vm.nr_hugepages=2800`. These are single runs on 32 vCPUs
(AMD EPYC). None had a violation. No NIC has been measured.

| Workload | Commit | Result | Verdict |
| --- | --- | --- | --- |
| `single-faults.toml` | 915d3a5c | 32 faults at 4.97 Mpps and 41 Gbps, on 13.4 cores. No loss outside the outages. Median 34 us, p99 549 us | Passed, with a `slow_threshold_us` of 1,455 |
| `crashes.toml` | 2f9b5692 | 41.2 Gbps on 15 cores. Outages of 12.2, 3.8, 18.3, 8.5, 11.2, 9.6, 13.6, 11.4, 9.1 and 9.8 ms, a median of 10.5. Each election took 2.6-3.4 ms, and each crash lost 4,329 to 9,224 packets | **Failed:** 3,686 first packets were refused as `overload`, and one takeover had no fault. The generator was up to 60 ms late, and `slow_threshold_us` was 1,455 |
| `carrier.toml --duration 14`, with 0.5M connections a second | 2f9b5692 | 8.0 Mpps, 63 Gbps and 0.08M connections a second | **Failed:** 4.7M refused connections and 75M lost packets, and service did not resume after the crash |
| `carrier.toml --duration 5`, with 0.25M connections a second, 3M live ones and no crash | 2f9b5692 | 12.0 of the 15 Mpps, 112 Gbps and 0.08M connections a second. On the ring: all 15 Mpps, 136 Gbps and no loss | **Failed:** 0.29M refused connections and 12M lost packets |

The last three ran with the change of 1eda78d2 on top. The reduced loads use `--set workload.connections_per_second=N` and `--set workload.live_connections=N`. In both, the 8 workers and the 15 generator threads were saturated, and `perf record` ran for one second.
The host withheld 29 s of CPU time from `crashes.toml`, and 17 and 10 s from the other two.

Both targets are **missed**: 100 Gbps with 1M connections a second, and a median outage of 4 ms. [The journal](dpdk-port.md#on-32-cores) has the profile.

## Linux interfaces

`sudo scripts/test-real-clients measure_failover.py -s -n 0` sends 16 UDP flows of 1,000 packets a second through veth interfaces, here on 18 vCPUs, unpinned.
No flow that avoided the crashed machine lost a packet.

| Silent crash | Longest gap in that machine's flows |
| --- | --- |
| A node, on a shared segment with three addresses | Median 4.1 ms, 3.9-7.5 ms in 12 crashes |
| A router, with a BFD detection time of 300 ms | 255-310 ms in 14 crashes of routers and nodes, before the nodes outranked a silent one; 232-558 ms in 14 more while other tests created namespaces |

The routers fenced a paused node within 382-427 ms, in 9 pauses.

`sudo scripts/test-real-clients measure_link_faults.py -rA` measures the time from a fault of one node's link until the last lost or late packet. These are its 132 cases at
4c8eef8e, with `lease_ms = 200`, and hot and cold standbys, three at a time on four vCPUs of a busy Xeon machine:

| Link | Tunnel | Shared segment | The same without probe addresses | Routed |
| --- | --- | --- | --- | --- |
| Dead | 149-200 ms | 299-306 ms | 288-320 ms | 267-412 ms |
| MTU 1,400 | 184-186 ms | 215-228 ms | 234-245 ms | 210-359 ms |
| 20% loss in one direction | 148-164 ms | 135-199 ms | 131-154 ms | 83-242 ms |
| 5% loss in one direction | 160-211 ms | 96-426 ms | 207-264 ms | 157-374 ms |
| The same for large frames alone | 149-408 ms | 127-413 ms | 169-338 ms | 190-416 ms |
| Throttled to about half of its load | 283-777 ms | 276-354 ms | 294-450 ms | 255-481 ms |
| IPv4 throttled to 2 Mbit/s, with a queue of seconds | 158-524 ms | 346-404 ms | 403-407 ms | 284-432 ms |

All of them passed the limit of one second, in one run.

## Routed takeover

`sudo scripts/test-real-clients measure_routed.py -s -n 0` sends 16 UDP flows of 1,000 packets a second through [the lab's network](../docs/start/lab.md), with the default election timeout.
The primary and a replica crash in turn. The machine is a 32-vCPU AMD EPYC. Each cell has the median and the worst of each run, in ms.

| Longest gap after a silent crash | 2f9b5692 | dfd1458a, in which only BFD moves the traffic |
| --- | --- | --- |
| BIRD, 20 crashes a run | 10.4 and 16.5; 10.5 and 41.0 | 294 and 313; 300 and 303; 287 and 299 |
| FRR on the nodes, 10 crashes | 63.6 and 188.0 | 301 and 307; 300 and 310; 293 and 306 |
| BIRD and 1,000 prefixes, 8 crashes | 54.3 and 68.0 | 332 and 450; 322 and 331; 297 and 303 |

With 682bedfd, which shortens a survivor's wait by up to 1 ms, BIRD's test ran once alone on the machine: **a median of 8.7 ms and a worst gap of 12.4**. That meets the target of 10 and 25 ms,
which the two runs in the table missed. At 2f9b5692 five of these tests ran at once, on 4 to 8 vCPUs each, and only the one with 1,000 prefixes ran alone.
The runs of dfd1458a ran alone, with four crashes each (`CRASH_COUNT`). With 1,000 prefixes, the flows use the middle one, which the two survivors reach last. FRR's bgpd holds each route change for 50 ms, and has no setting for that.

| At 2f9b5692, with BIRD | Lost packets | Result |
| --- | --- | --- |
| 8 pauses of 10 to 90 ms | 0 | Longest gap: 9.0 and 12.1 |
| 10 cuts of the peer network, one-way and two-way | 0 | Longest time in which one node had all traffic: 0.7 and 1.6 |
| 75 s without a fault, beside the other four tests | 0 | **Failed:** the nodes changed their MED 1, 0 and 3 times. The longest gap was 9.8 ms |

At 9a842146, whose nodes polled and waited 1 ms longer before they outranked a peer, 600 s without a fault changed no MED, and the longest gap was 6.2 ms.

## On a contended host

The shared host withheld less than one vCPU on average, except during the false alarms. There it withheld 3.3 of the 32: the generator fell 779 ms behind, the nodes
refused 480,553 first packets, and latency stayed above the outage threshold for up to 58 s. On a quiet host, commit c08a707 lost no packet in that workload.
[Three of its runs failed](figures-0.3.0.md#on-a-contended-host) on a contended one.

## Diagnostics and connection records

These are of d6ccc8c9, on a machine with 32 vCPUs (AMD EPYC). The first table is one quiet run at the reference load, with `log_connections`, an IPFIX collector and a crash:
`tests/system/measure_connection_records.py 0 workloads/kenmare-failover.toml --duration 25 --set 'workload.fault[0].at_s=14'`. It passed, with an outage of 3.9 ms.

| What | Result |
| --- | --- |
| Connections of the measured period without an IPFIX record | 0 of 4,990,043 |
| Records that the collector received, the warm-up's included | 43.4M, of which 22.8M were distinct |
| `explain`, `pool`, `subscribers`, `subscriber`, `connections --inside` | 0.02 to 0.09 s; 0.46 s for `subscribers --sort bytes_per_s` |
| `lookup ADDRESS --remote` | 0.03 s |
| `lookup --remote` alone | 0.12 s. It exited with 3, which means an uncertain answer, and its warning was not kept |
| `counters` | 0.99 s |

The records' target is 85% of the highest connection rate without them. That is **not shown**, since the only search with records held no rate for 20 s. Its best trial had 84% and 86% of the other two.
Each row is one search of `ftnat bench workloads/connection-rate.toml --find-max-rate --set nat.log_connections=VALUE`.

| `log_connections` | CPU time that the host withheld | Connections a second, held for 20 s | Best trial of 2 s |
| --- | --- | --- | --- |
| `false` | 0.5 s | 0.96M, on 9.8 cores of all nodes | 1.18M |
| `false` | 148 s | None (**failed**) | 1.15M, at 8.4 us of CPU each |
| `true` | 65 s | None (**failed**) | 0.99M, at 10.7 us of CPU each |

## Separate machines

Three nodes, and a fourth machine for the generator and the gateway, each have 8 vCPUs (AMD EPYC, Zen 5). Their virtual network has a round trip of
about 2 ms, and speeds vary between machines. Commit b07591b runs `kenmare.toml --scale 0.02 --workers 2 --headers-only`, which is 0.1 Mpps,
[through the tunnel](../bench/tunnel/README.md).

| Figure | `"primary"` | `"spread"` |
| --- | --- | --- |
| Packets lost in 10 minutes, of 59.7M | 0, with 3 elections | 0, with 10 elections |
| Outage after the primary's power loss, nine times | 6-35 ms, median 11 | 10-18 ms, median 13 |
| Packets lost in each | 409-812 | 198-484 |

The outage's target of 20 ms was **missed** twice, with 26 and 35 ms. A packet that only waits for the election does not count
below the bench's `slow_threshold_us`, which was 14 ms with `"primary"` and 28 ms with `"spread"`.
[The journal](power-loss.md#one-machines-power-loss-when-every-node-forwards) has the commands and every run.

## Not measured on this commit

[The figures of 0.2.0](figures-0.2.0.md) have the commands and runs for VPP, the fault suite in each replication mode, a fleet of 64 machines, a power loss of all nodes, and these:

| What | Measured up to 0.2.0 |
| --- | --- |
| Forwarding on veth interfaces | Under 1 Mpps, as with nftables |
| A reload to 10,000 rules, and to 32,768 | About 1 s, and up to 6 s |
| `ftnat connections --json` of 20M entries | 23-29 s |
| `ftnat lookup` in 48 files, and in 75,000 | Under 0.1 s, and 1.4-8 s |
| Migration of 22M connections | 42 s and 3.8 GB |
