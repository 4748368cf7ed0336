# Figures up to 0.2.0

This was the performance page of 0.2.0. Its commands, settings and terms are those of the commits that it names.
[Performance](../docs/performance.md) has the current figures.

Unless a section says otherwise, a figure is from `ftnat bench workloads/WORKLOAD` with the default settings. The three nodes and the
generator share one machine and use the [ring port](../src/port/ring/README.md) (shared memory, no NIC). Frames have their full size, every packet is
checked, and no run had a [violation](../bench/traffic/README.md#violations). The **reference load**, `kenmare.toml`, is 2M subscribers, 8M live
connections (about 20M table entries), 5 Mpps at 41 Gbps and 200,000 new connections a second, on 16 workers.

A list gives every run, and a single value is a single run. "Commit" is the commit that was measured or, where that was not
recorded, the one that first gave the figure.

| Machine | AMD EPYC virtual machine | Host |
| --- | --- | --- |
| A | 32 vCPUs, Zen 5 | Shared. It takes CPUs away for 10-50 ms at times |
| B | 32 vCPUs, Zen 3 | Shared, with priority |
| C | 32 vCPUs | Shared, with priority |
| D | Any other with 32 vCPUs, or one that was not recorded | Shared |
| E | Any with 8 vCPUs | Shared |

A vCPU is a hardware thread, and runs at half speed when its sibling is busy. Worst cases and highest rates vary accordingly.

## Targets

| What | Workload and options | Target | Measured | Machine | Commit |
| --- | --- | --- | --- | --- | --- |
| Outage, worst of 30 crashes | `thirty-crashes.toml` | 50 ms | **384**, 37, 37 ms. Median 26 ms; the other 89 crashes took 24-38 ms (1) | B | 69fe05d |
| Outage beyond the 25 ms lease | The same runs | 10 ms | Median 1 ms. **Missed:** 11-13 ms in 10 of those 89 | B | 69fe05d |
| Takeovers without a fault, in 15 minutes | `soak.toml`, with `--workers 8` twice and `--workers 4` | 0 | 0, 0, 0, and no lost packet. Memory grew by under 1%; `state/` held 2.2-4.9 GB | A | 69fe05d |
| Packets for each core of the primary | `uniform.toml --workers 4` (2) | 8 Mpps | **Missed:** 4.0, 5.4, 4.8 Mpps | B | 69fe05d |
| Packets for one group | `kenmare.toml --workers 8` (2) | 50 Mpps | **Missed:** 39.6, 44.0, 46.2 Mpps | B | 69fe05d |
| Throughput that replication costs | `uniform.toml --workers 4` (2), alternated with `--set replication.enabled=false` | 10% | **Missed:** 11%, 14%, 23% | B | 69fe05d |
| Latency that replication adds | `kenmare.toml --duration 10`, alternated likewise | Median 2 us, p99 100 us | Median 0.1 us (1.9-2.2 in all). p99 25, 28, 30 us (57-70 in all) | B | 69fe05d |
| Latency of a connection's first packet | `kenmare.toml --duration 12` | Median 50 us, p99 200 us | Median 41, 39, 42 us. p99 135, 129, 139 us | C | 15423c8 |
| First packets that wait for a disk | The same runs | 0.01% | 0, 0, 0 of 2.4M | C | 15423c8 |
| Memory for each table entry | The same runs | 250 B | 239, 238, 238 B | C | 15423c8 |
| Outage at 2M new connections a second | `connection-storm.toml --duration 12` | 100 ms, no refusal | **Missed** in one of [three runs](#against-the-first-release) (3) | C | 665ef6e |
| Longest worker stall by a snapshot | `kenmare-failover.toml` | 100 us | 10, 21, 21 us (4) | B | 69fe05d |
| Speed of replay over live traffic | A cold takeover 3.9 s into `kenmare.toml`, from the node's log messages | 20 times | 54, 50, 64 times: 24-30M records a second, without traffic counts | B | 69fe05d |

1. The host withheld 126 s of CPU time in the first run, and under 2 s in the others.
2. With `--find-max-rate --hold-connection-rate`: the [highest rate](../bench/README.md#highest-rate) that loses under 0.001% for 2 s. The slowest
   worker sets it. A longer run holds less: on D, f00ffe8 passed 51 Mpps for 2 s with a p99 of 60 ms, and held 40 Mpps for 20 s within
   1 ms. [The journal](throughput-targets.md) has the profile and the roofline.
3. On one machine the replicas' replay also needs the primary's CPUs, and the storm uses nearly all of them. That run exceeded
   the 1 s of [P5](../docs/concepts/guarantees.md#promises). [The journal](replay-cpus.md) has the profile.
4. The most time that one burst spent copying rows. A copy that faults or blocks counts in full. One that is only preempted counts
   as 10 us, so the figure mostly shows that cap, and leaves out the host's scheduling gaps and page faults.

Commit 0aefc6b has a plot of latency against load, rate against workers, and delivered rate through a crash, and the script that drew it
from single runs of `kenmare.toml` (machine A, 9238629): 5 s at 1, 5 and 20 Mpps, a rate search for
each worker count, and a crash. At 1 Mpps most packets open or close a connection, and wait for a commit. The generator sends in
bursts above about 12 Mpps, which its latency includes, and it was the limit with 16 workers.

## Against the first release

Three alternated runs on machine C.

| Workload and options | Figure | f00ffe8 | 665ef6e |
| --- | --- | --- | --- |
| `kenmare-failover.toml --duration 22` | Outage (ms) | 36, 30, 33 | 26, 26, 24 |
| | Protected again, with 5 s of downtime and an empty disk (s) | 9.5, 9.8, 9.9 | 9.9, 9.6, 10.2 |
| | Median latency (us) | 2.3, 2.2, 2.1 | 2.3, 2.3, 2.3 |
| | First packet's median latency (us) | 45, 46, 38 | 58, 50, 44 |
| | A replica's cores | 1.8, 1.8, 1.8 | 2.0, 2.0, 2.0 |
| `uniform.toml --workers 4 --find-max-rate --hold-connection-rate` | Highest rate (Mpps) | 20.2, 24.0, 24.0 | 23.8, 22.5, 27.7 |
| `connection-storm.toml --duration 12` | Outage (ms) | 30, 34, 43 | **1,693**, 35, 48 |
| | Packets dropped as `overload` | 0, 1,481, 341 | **553,759**, 0, 0 |

## Against VPP

ftnat is 1.8-2.6 times as fast as VPP on the primary's cores, and **1.1-1.6 times on the cores of all three nodes**, which is
what an operator pays for. Three alternated runs:

| Mpps for each core | Run 1 | Run 2 | Run 3 | Machine | Commit |
| --- | --- | --- | --- | --- | --- |
| VPP, 4 workers | 2.4 | 2.2 | 3.1 | D | |
| ftnat, counting the primary's cores | 5.3 | 4.0 | 8.1 | D | f00ffe8 |
| ftnat, counting the cores of all three nodes | 3.4 | 2.5 | 4.9 | D | f00ffe8 |

- ftnat runs `uniform.toml --workers 4 --find-max-rate --hold-connection-rate`. Its cores are the CPU time of whole processes.
- VPP is FD.io VPP 26.06 `nat44-ed`, with no replication and no firewall: 8M UDP sessions in uniform random order, 64-byte frames
  from its own packet generator, 2 MB pages, and three windows of 3 s. Each worker gets only the flows that it owns, so no
  packet is handed off between workers.
- Both rates follow the host's memory latency. While the host was busy, VPP did 1.5-1.7 Mpps for each core.

## Replication modes

`scripts/fault-suite` runs `fault-suite.toml`, 42 faults under the reference load, once in each mode. The table holds about 25M entries at
the end. The times are the longest outages.

| `output_commit` | `standby` | Crash (ms) | Half-working link (ms) | Stalled worker (ms) | Median latency (us) | Memory for each entry (B) | Machine | Commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `"dependency"` | `"hot"` | 34 | 133 | 341 | 2.2 | 254 | A | 15423c8 |
| `"all"` | `"hot"` | 46 | 192 | 340 | 39 | 258 | A | 15423c8 |
| `"dependency"` | `"cold"` | 94 | 274 | 391 | 2.4 | 383 | A | 15423c8 |
| `"all"` | `"cold"` | 115 | 208 | 359 | 32 | 382 | A | 15423c8 |

- These runs pass the [verdict](../bench/README.md#verdict), and no other single failure took longer. A second `"dependency"`, `"cold"` run **failed**: it
  lost 59,006 packets in a stall of about 90 ms while a node was rejoining. The cause is not known.
- The one double failure, a crash of the successor of a paused primary, took 2.7-3.0 s, since the old primary must fetch a snapshot.
- A node with an empty disk protects the group again within 4-6 s.

## Outage by fault

| Fault of the primary | One machine: faults, longest outage | Four machines: outages |
| --- | --- | --- |
| Killed, paused, or cut off from its peers in both directions or outbound | 25, 33 ms | Up to 64 ms; once 79 and once 112 |
| Cut off inbound | 4, 43 ms | 51-57 ms |
| Cut off from the gateway | | 244-252 ms |
| A lossy, throttled or MTU-limited link | 8, 200 ms | |
| A slow link | 3, none | 42-47 ms, with 40 ms added |
| One stalled worker | 4, 336 ms | 340-350 ms |
| A switchover or a clean stop | 8, 18 ms, no packet lost | No packet lost |
| A full disk or a clock jump | 11, 18 ms, no packet lost | No packet lost |
| None, but any fault of a replica | 37, 24 ms, no packet lost | None |
| None, but the gateway is killed and restarts at once | | 45-52 ms |
| **Machine, commit** | A, 15423c8 | E, 8979bff |

- One machine: `random-faults.toml`, 100 faults under the reference load. None of 2.6 billion packets was lost outside an outage, and 7 of
  105M first packets waited for a disk.
- Four machines: [the setup below](#separate-machines) at `--scale 0.05 --headers-only` with `disk_snapshot_interval_s = 4`. Three runs of each
  fault had no violation in 460 million packets. The network lost under 0.05% of the packets in five of six runs. It lost 2%, with partial outages
  of up to 10 s, in a run whose primary lost its CPUs to the host. [The journal](tunnel.md) has every fault.

## Other loads

| Workload and options | Result | Machine | Commit |
| --- | --- | --- | --- |
| `kenmare.toml`, highest rate with 1, 2, 4, 8 and 16 workers | 6.7, 11.8, 33.6, 39.6 and 36.7 Mpps. With 4 workers that is 7.0 Mpps for each core of the primary | A | 69fe05d |
| The same with a tenth of the state and 2 workers | 23.8 Mpps, limited by the generator | A | 69fe05d |
| 80M live connections, 4M subscribers, 8 workers | Outage 40 ms, no other loss. 17.5 GB for each node, 192 B for each entry | A | 69fe05d |
| `kenmare-failover.toml --workers 8 --duration 45 --set replication.standby=cold` | Outage 117, 112, 131 ms | D | 15423c8 |
| `broadband.toml` | Outage 25, 26, 25 ms, no other loss | B | 69fe05d |
| `mobile.toml` | Outage 24 ms, no other loss, p99 8 ms. 368 B for each entry | A | 69fe05d |
| `peer-to-peer.toml` | Outage 25 ms, no other loss, p99 77 us | A | 69fe05d |
| `under-attack.toml` | p99 219 us. Only the flooding subscribers are refused, at their port quota | A | 69fe05d |
| `overload.toml` | No takeover in three runs. New connections are refused, and packets beyond the worker's rate are lost | A | 69fe05d |
| One very busy connection or subscriber, or a nearly exhausted pool, at `--scale 0.1` | Median 1.7-2.4 us, p99 62-475 us. No loss besides refusals at the quota or the pool | E | 69fe05d |

## Linux interfaces

`sudo tests/real_clients/compare_with_kernel.py [OPTION]` alternates a protected group (AF_XDP in copy mode, 4 workers, 4 queues) with
unreplicated nftables SNAT, on the same veth devices and bridges. Machine E, idle, with Linux 7.3; commit 686b1d3.

| Measurement | Option | nftables | ftnat |
| --- | --- | --- | --- |
| 64-byte UDP, 64 flows, 1 sender (Mpps) | | 0.21, 0.21, 0.20 | 0.56, 0.56, 0.51 |
| 64-byte UDP, 64 flows, 4 senders (Mpps) | | 0.75, 0.80, 0.79 | 0.85, 0.86, 0.84 |
| | `--rps` | 0.67, 0.66, 0.66 | 0.93, 0.91, 0.91 |
| 1 TCP stream (Gbit/s) | | 1.50, 1.42, 1.37 | 1.75, 1.68, 1.60 |
| 4 TCP streams (Gbit/s) | | 5.16, 5.16, 5.49 | 2.44, 2.65, 3.16 |
| | `--rps` | 3.65, 4.96, 5.84 | 5.04, 4.08, 3.83 |
| Median ping round trip, idle (us) | | 33, 41, 38 | 223, 273, 345 |
| | `--busy-poll-us 10000` | 25, 32, 38 | 56, 67, 55 |

The kernel translates on the sender's core, and ftnat on its workers' cores, so ftnat uses more cores for the same senders. Both run
with the node-facing ports' transmit offloads off, which the kernel does not need. [Deployment](../docs/deploy/install.md#interfaces) explains both options.

## Separate machines

Three nodes with `--workers 3` and a fourth machine for the generator and the gateway, with two threads each, run `kenmare.toml` for 15 s
[through the tunnel](../bench/tunnel/README.md). Machines E; commit 8979bff. The peers and the tunnel share a
virtual network with an MTU of 60,000 and a round trip of 2-3 ms. **That network is the limit in every row**: it runs on the machines' own
cores, and a plain UDP probe saw it stall for up to 180 ms and lose packets. The three runs are on different machines, and in the third, two of
them lost their CPUs to the host for much of the time.

| Options | Offered | Lost | Median latency (ms) |
| --- | --- | --- | --- |
| `--scale 0.05 --headers-only` | 0.25 Mpps | 0, 0, not kept | 2.4, 2.2, 2.3 |
| `--scale 0.1 --headers-only` | 0.5 Mpps | 0, 1.0%, 30% with 2,025 broken handshakes | 3.0, 2.9, 60 |
| `--scale 0.2 --headers-only` | 1 Mpps | 0, 21%, no report | 5.4, 35, no report |
| `--scale 0.01` | 0.41 Gbit/s | 0.9%, 17%, 45% | 4.4, 40, 67 |

### Power loss

The same setup with nodes of 4 vCPUs, at `--workers 2 --scale 0.05 --headers-only` (10,000 new connections a second); commits b0df8e0 and 076d519.
Twice in each run all three nodes lost power and their unsynced writes, and [`ftnat recover`](../docs/concepts/guarantees.md#after-a-recovery) resumed the group.
No port was bound twice. `--set workload.nat.external_address_count=2400` gives the fuller pool.

| `wait_for_disk` | Time of a sync | Pool in use | Broken connections | Packets with a changed translation | First packet's median latency (ms) |
| --- | --- | --- | --- | --- | --- |
| `false` | 1-3 ms | 12% | 22 | 35 | 4.0 |
| `false` | 1-3 ms | 84% | 32, 33 | 77, 82 | 5.0, 3.9 |
| `false` | Up to 100 ms, at 400 IOPS | 12% | 0 | 0 | 4.3 |
| `false` | Up to 100 ms, at 400 IOPS | 84% | 30, 37 | 65, 67 | 3.9, 4.3 |
| `true` | 1-3 ms | 84% | 0 | 0 | 6.9 |

## Fleet

Machines E in 8 failure domains, on the same kind of network, with as many shards as machines; commit 77bb7f5. Each machine runs a primary,
two replicas, a generator and a gateway. The workload is `kenmare.toml --workers 2 --headers-only` with `gateway.batch_us = 1000`, and
[Benchmarking a fleet](../bench/fleet/README.md) has the commands. None of these runs had a violation.

The load of the first table, `--scale 0.05` for 20 s with `lease_ms = 200`, is offered and not searched for. It shows that 64 machines
each carry what 4 do, not their maximum.

| Machines | Live connections | Delivered (Mpps) | Lost | Median latency (ms) | p99 (ms) |
| --- | --- | --- | --- | --- | --- |
| 4 | 1.6M | 0.993 | 0.21% | 5.6 | 40 |
| 16 | 6.4M | 3.979 | 0.006% | 5.4 | 35 |
| 64 | 25.6M | 15.801, 15.865, 15.891 | 0.69%, 0.32%, 0.16% | 5.8, 6.0, 5.2 | 145, 108, 94 |

On 64 machines the worst link lost 3-19% of its shard's packets, in partial outages of up to 3 s. The first and the third run
**failed** the `resumption` check, because one such outage reached the end of the period. Every connection passed the final probe.

| Two of 64 machines destroyed, 30 s apart, at `--scale 0.02` for 75 s | `lease_ms = 200` | `lease_ms = 25` |
| --- | --- | --- |
| Outages of the shards that lost their primary | 272 and 257 ms | 71 and 61 ms |
| Packets lost by the other shards | 0 | 108,000 on 13 shards, which had 16 takeovers without a fault |
| Every shard protected again after (up to 10 s is `machine_timeout_s`) | 12.3 and 11.2 s | 12.7 and 13.0 s |

| Resource | Measured |
| --- | --- |
| Memory of a member | 265 MiB with `max_connections` of 0.57M, and 386 MiB with 1.43M |
| Cores at 100,000, 250,000 and 500,000 packets a second | A primary 0.84, 0.86 and 1.05. A replica 0.3 |
| A machine's network at 250,000 packets a second | It sent 312 Mbit/s: 240 of frames for its primary and its gateway, and the rest framing and the log to two replicas |
| A new member's start and copy | About 2 s at 160,000 live connections, and 3 s at 400,000 |
| Three drains in a row, on 16 machines | 2.1-2.4 s each, for nine members and three primaries in all. No packet lost |
| Each of three etcd members, for 4, 16 and 64 machines | 0.09, 0.26 and 0.58 cores, and under 64 MiB |
| An agent | 0.01 cores and 18 MiB; as the controller at most 0.02 cores |
| The controller, on a model of 1,000 machines and shards | The placement has 243 KB. A round parses 459 KB of reports in 19 ms and plans a repair in 15 ms. The first placement takes 1.8 s |

## Operations

| Operation | Command | Measured | Machine | Commit |
| --- | --- | --- | --- | --- |
| Under the reference load, with no packet lost: a reload to 10,000 rules | (1) | 0.8-1.2 s | D | 69fe05d |
| Likewise, nine metrics scrapes | (1) | 0.01-0.02 s | D | 69fe05d |
| Likewise, `ftnat connections --json` of 19.4-19.8M entries | (1) | 23-29 s | D | 69fe05d |
| A reload to 32,000 rules of 20 hosts (15 MB) | (2) | In force after 1.1-1.3 s. New connections wait up to 1 ms. Outage 52 ms hot, 128 ms cold | D, busy | 5cc7d7e |
| A reload to 32,768 rules of 128 ports, the limit (31 MB) | (2) | 3.6-3.8 s; 2 ms; 129 and 390 ms | D, busy | 5cc7d7e |
| The same with 65,536 static mappings and exempt destinations, and 4,096 more addresses | (2) | 4.5-4.8 s; 186 ms; 42 and 496 ms | D, busy | 5cc7d7e |
| A reload to 32,768 rules of 112 wide ranges (65 MB) | (2) | 4.9-5.9 s; 2 ms; 149 and 314 ms | D, busy | 5cc7d7e |
| The rules' cost for a connection's first packet, on every hot node | (3) | About 0.1 us with up to 32,768 prefixes or ranges in each field, 1-7 us with 655,000 in all, 3-14 us at the limit | D, busy | 5cc7d7e |
| `ftnat lookup` in 100 million records (48 files), written at 1.3 million a second | (4) `100` | 23 (28) ms; 63 (89) ms with the page cache dropped | E, busy | 3de3e4d |
| `ftnat lookup` in 75,000 files, as for 180 days at 10,000 records a second | (4) `150 --pages` | 1.4 (1.8) s; 6.3 (8.0) s with the page cache dropped | E, busy | 3de3e4d |
| [Migration](../docs/operate/upgrades.md#upgrade-to-a-new-format) of 22 million connections and 95 s of log | `ftnat run` | 42 s on four threads, and 3.8 GB | D, busy | d68155d |
| The generator and checker alone: 8 threads, 8M connections | (5) | 43-54 Mpps | D | ce8d489 |

1. `FTNAT_FULL_SCALE=1 pytest-3 -s tests/system/test_operations_under_load.py`, three runs of 45 s.
2. `build/release/tests/operations/reload_benchmark`: an unpinned group with under 1,000 new connections a second, whose primary crashes
   as soon as the rules are in force. No reload caused a takeover.
3. `build/release/tests/benchmarks/microbenchmarks --benchmark_filter=firewall`.
4. `build/release/tests/audit/audit_benchmark`: the median (maximum) of five lookups. `--pages` cuts each file to the page that a lookup reads.
5. `build/release/tests/traffic/generator_benchmark --workers 3 --threads 8 --prefill 0 100 100`, in which a stateless translation replaces the NAT.

`cmake --preset release && cmake --build build/release --target NAME` builds each of these programs.

## Simulator and model

[Guarantees](../docs/internals/testing.md#the-promises) describes these checks. None found a violation.

| Command | Coverage | Commit |
| --- | --- | --- |
| `simulate --seed 1 --count 100000` | 1,047,000 faults, 324,000 epochs, 45,000 recoveries, 35,000 reloads and 90 million emitted packets. A seed takes about 60 ms on one core of E | 5949f7d |
| `model/check` | Elections, truncation and read barriers, with one crash: 2.3 million states | 74aaa13 |
