# The runs behind the figures of 0.5.1

[Performance](../docs/performance.md) has the method, the commands and the current figures. This page has every run, with the targets and the comparisons with earlier releases.

## Before the release

fa1c773d was alternated three times with 756b5d5f and the same bench. Later commits changed no packet path. The host withheld 13, 7 and 116 s of CPU time in the new code's runs, and 47, 1 and 239 s in the others.
Two measurements exceeded the time that was allowed for them.

| Figure | fa1c773d | 756b5d5f |
| --- | --- | --- |
| Outages of five crashes, ms | 3.3, 2.9, 2.5, 2.4, 2.9; 2.4, 2.8, 2.4, 3.1, 2.1; 4.6, 3.3, 7.7, 77.4, 3.7 | Timeout; 6.5, 9.2, 20.7, 3.8, 4.0; 5.1, 3.3, 4.1, 4.2, 14.2 |
| Their threshold, ms | 1.01, 1.04, 1.07 | 1.5, 6.0 |
| Longest wait outside the outages, ms | 30, 14, 72 | 175, 137 |
| p99, us | 229, 207, 1,753 | 803, 1,737 |
| p99.9, us | 983, 664, 8,520 | 3,965, 7,143 |
| Mpps that held for 20 s | 17.0, 15.8, timeout during a trial of 10.4 | 13.9, 18.1, none |
| Their cores | 9.6, 9.5 | 9.1, 9.1 |
| Median and worst gap of ten crashes behind BIRD, ms | 9.1 and 11.5; 8.6 and 9.1; 8.8 and 10.2 | 8.9 and 9.7; 8.0 and 9.2; 8.9 and 9.5 |

The outage of 77 ms was in the contended run, and its cause is unknown. No run had a violation.

## Without the margin of reserved ports

e3981eb9 and d399754f, which have the same `src/`, were each alternated with 756b5d5f and the same bench. The machine was quiet: the host withheld at most 13 s of CPU time in a run. One further run of 756b5d5f's crashes and carrier load timed out.

| Figure | Target | e3981eb9 | 756b5d5f |
| --- | --- | --- | --- |
| Outages of five crashes, ms | A median of 2.5, and a worst of 5 | 9.7, 2.9, 15.4, 22.6, 17.0; 3.5, 15.7, 2.7, 2.8, 2.7; 3.0, 2.1, 17.8, 2.5, 17.8 | 6.9, 26.6, 11.4, 5.9, 6.4; 30.8, 12.0, 6.2, 9.3, 9.1 |
| Their threshold, ms | 1 | 1, 1, 1 | 5.3, 1.8 |
| Longest wait outside the outages, ms | 20 | 58, 19, 18 | 161, 137 |
| p99, us | 200 | 655, 166, 188 | 729, 582 |
| p99.9, us | 1,000 | 3,801, 487, 655 | 3,801, 3,867 |
| From the restart to `protected`, s | 2.5 | 1.6 to 2.7 | 3.2 to 5.7 |
| The same at the carrier load | 20 | Over 30 in each | Over 30 in each |
| Refused connections there | 0 | 0.82M, 0.14M, 1.70M | 0.27M, 0.80M |
| The outage there, and its threshold, ms | 10 | 2.8 at 2.9; 5.8 at 5.8; 1.5 at 261 | 9.8 at 1.8; 23.8 at 2.2 |

| Search | d399754f | 756b5d5f |
| --- | --- | --- |
| Connections a second that held for 20 s | 1.04M, 1.09M, 0.81M | 1.11M, 1.09M, 1.04M |
| Their best trial of 2 s | 1.23M, 1.28M, 1.18M | 1.25M, 1.41M, 1.43M |
| Mpps that held for 20 s | 17.0, 18.1, 17.1 | 14.8, 19.9, 14.7 |
| Their best trial of 2 s | 23.3, 20.4, 22.8 | 23.8, 21.1, 22.8 |

The packet rate is unchanged. The connection rate was lower in all three pairs. [After its fix](bugs/connection-rate-fell.md), db6021e3 held 0.99M, 1.17M and 1.22M, against 0.99M, 1.02M and 1.09M.

`scripts/demo` passed as the first run after the build on four new machines, at d399754f, 01214d98, db6021e3 and a commit between those two, with outages of 1.8 to 2.8 ms.

## With that margin, and earlier runs

Each table lists every run of two commits, alternated, with default settings. "0.5.1" is 161d30f8 unless another commit is named, and its "0.5.0" is 756b5d5f with the same bench. That commit still had a
[margin of reserved ports](reservation-margin.md), without which more first packets wait for the disks. Tables of "0.5.0" and "0.4.0" are of 3a25bb05 and 2a8fb0b0, and [the journal](figures-0.5.0.md) has more of those runs.
**† marks a run from which the host withheld over 20 s of CPU time.** A row that names another commit was not measured again.

### Outage after a crash

An outage lasts until established and new connections pass at normal latency, detection included. The bench's threshold for that is 1 ms. It rises if slower packets are usual, which can understate an outage.
The command is `crashes.toml --set 'workload.fault_sequence[0].count=5'`: five crashes of the primary at the reference load. [The journal](where-the-time-goes.md) has the phases.

| Figure | Target | 0.5.1 | 0.5.0 | Verdict |
| --- | --- | --- | --- | --- |
| Median outage, ms | 2.5 | 2.5, 11.1, 2.7 | 7.2, 6.9, 6.6 | **Missed** |
| Worst outage, ms | 5 | 5.0, 22.0, 3.1 | 13.7, 10.7, 9.6 | **Missed** |
| Threshold, ms | 1 | 5.9, 5.9, 5.5 | 1.0, 5.9, 5.6 | **Missed** |
| Median time until the election, ms | | 2.6, 2.5, 2.5 | 5.0, 5.1, 5.1 | |
| Packets lost outside the outages | 0 | 0, 0, 0 | 0, 0, 0 | Met |
| Longest wait outside the outages, ms | 20 | 20, 97, 21 | 159, 155, 158 | **Missed** |
| p99 outside the outages, us | 200 | 221, 180, 182 | 836, 680, 647 | Met in two runs |
| Their p99.9, us | 1,000 | 1,753, 688, 541 | 4,063, 3,801, 3,998 | Met in two runs |
| Median time until the restarted node is protected, s | 2.5 | 1.7, 1.7, 1.6 | 5.4, 4.5, 4.9 | Met |

### CPU time and latency

By default idle workers sleep, which saves CPU time and adds latency. `datapath.busy_poll_us = 200` polls as 0.4.0 does.

| Command | Figure | Target | 0.5.0 | 0.4.0 | Verdict |
| --- | --- | --- | --- | --- | --- |
| `kenmare.toml --duration 10` | Cores of all nodes | 5 | 8.4, 7.2, 7.1 | 20.6, 20.5, 20.5 | **Missed** |
| | Median latency of first packets, us | 100 | 99, 75, 70 | 51, 51, 49 | Met |
| | Median latency of all packets, us | | 21, 19, 19 | 2.8, 2.7, 2.7 | |
| | Their p99, us | | 217, 143, 137 | 123, 105, 100 | |
| `kenmare.toml --scale 0.02 --duration 5`, which is 0.1 Mpps | Cores of all nodes | 1.5 | 2.5, 2.1, 2.2 | 14.8, 14.8, 14.7 | **Missed** |
| | Median latency of first packets, us | | 307, 344, 307 | 56, 52, 48 | |

### Highest rates

A [highest rate](../bench/README.md#highest-rate) holds for 20 s with a p99 of at most 1 ms. Each node has four workers.

| Command | Figure | Target | 0.5.0 | 0.4.0 | Verdict |
| --- | --- | --- | --- | --- | --- |
| `connection-rate.toml --find-max-rate`, strict | Connections a second | 2M | 0.49M†, 1.03M, 1.05M | 0.53M†, 0.83M | **Missed** |
| | CPU time of all nodes for each, us | 4 | 18†, 10.5, 9.9 | 19†, 12.8 | **Missed** |
| The same with `--set nat.log_connections=true` | Connections a second | 85% of those without | 0.44M†, 1.10M | | Met, in two pairs |
| `uniform.toml --find-max-rate --hold-connection-rate --workers 4` | Mpps | 40 on 8 cores | 13.8† on 8.6 | 13.3 on 8.1 | **Missed** |
| | Best trial of 2 s, Mpps | | 15.1† | 24.0 | |
| The same with `--set workload.ipv6_share=1` | NAT64's Mpps | 70% of IPv4's | 8.5 on 8.5 cores | | **Missed:** 62% of a disturbed run |

No search has been run with 0.5.1. These are fixed rates with `--workers 4 --duration 10`, set by `--set workload.packets_per_second=N` and `workload.connections_per_second=N`:

| Load | Figure | 0.5.1 | 0.5.0 |
| --- | --- | --- | --- |
| `connection-rate.toml`, strict, at 1.1M a second and 5.5 Mpps. All passed | p99, us | 573, 549, 455 | 623, 590, 647 |
| The same at 1.4M and 7 Mpps. All failed | Lost packets | 2.18M, 0.07M, 0.32M | 3.63M, 0.16M, 2.50M |
| `uniform.toml` at 18 Mpps. All passed | p99, us | 279, 315, 227 | 373, 410, 360 |
| | Cores of all nodes | 9.3, 9.3, 9.1 | 9.0, 9.0, 9.1 |

| Earlier runs | Target | Result | Verdict |
| --- | --- | --- | --- |
| The best CPU plan on 32 cores | 3M connections a second | No search has had more than four workers | Not measured |
| [VPP's `nat44-ed`](figures-before-0.5.0.md#packet-rate-and-large-policies), with one worker and 2M connections, on a loaded Xeon | Twice its packet rate for each core of all nodes | 0.7 to 0.9 times, in three alternated runs before 08320be3. They were not compared through memif | **Missed** |
| [256 classes, 32,000 rules and 65,536 exempt prefixes](large-policy-cost.md#in-a-running-group) | They cost at most 10% of the packet rate and 25% of the connection rate | Single trials before 08320be3 show no cost above their noise | Not shown |
| An IPv4 packet's instructions with NAT64 in the code: `scripts/test ^Instructions` | At most 2% more | 270 instead of 269 | Met |

### A crash under the largest loads

The bench gives `connection-storm.toml` 10 workers on this machine, because 16 leave replay too few CPUs and fail. `carrier.toml` is 110 Gbps, 1M connections a second and 84M entries, and its 0.5.1 is b54a21d8.

| Command | Figure | Target | 0.5.1 | 0.5.0 | Verdict |
| --- | --- | --- | --- | --- | --- |
| [`connection-storm.toml --duration 11`](storm-refusals.md), strict: 2M connections a second, with new seeds, before the other speed work was merged | Runs without a refusal | Ten of ten | Seven of ten; two failures are † | Two of three | **Missed** |
| `carrier.toml --duration 42 --set 'workload.fault[0].duration_s=2'` | Outage, ms | 10 | 6.7†, 1.8†, 1.8 | 5.8, 5.7, 360 | Met at that threshold |
| | Threshold, ms | 1 | 3.2†, 18†, 4.0 | 2.0, 2.0, 2.8 | |
| | Time until the restarted node is protected, s | 20 | 21.1†, 22.0†, over 30 | Over 30 in each | **Missed** |
| | Refused connections | 0 | 0.55M†, 2.31M†, 1.98M | 1.57M, 0.09M, 0.12M | **Missed** |

| [Earlier runs](largest-loads.md) | Target | Result | Verdict |
| --- | --- | --- | --- |
| `reconnect-storm.toml --duration 12` on tmpfs: 5M a second, at 5d4c9b1f | No refusal, and 20 ms | 61M refusals and 804 ms. It would need about 49 vCPUs | **Missed** |
| `overload-crash.toml`: 1.6M a second on two workers, with the change of 285f17c9 | Established packets keep a p99 of 1 ms | 1.1 to 1.5 ms, with outages of 26 and 27 ms | **Missed** |
| The same | 85% of the capacity is accepted, and nothing is refused under 80% of it | 0.82M and 0.91M a second were accepted. The capacity was not measured | Not shown |

### Recovery, planned changes and sites

All but the first row are [earlier runs](figures-before-0.5.0.md#recovery-and-sites), from before 08320be3.

| Command | Target | Result | Verdict |
| --- | --- | --- | --- |
| `power-loss.toml`: all three nodes crash at the reference load. Two alternated runs, of b54a21d8† | New connections within 7 s, the outage's end within 8 s, and no port bound twice | The group had a primary after 7.3 and 7.7 s, and the outage ended after 10.7 and 11.0 s, with 0.90M and 0.96M refused connections. 0.5.0 had 12.8 and 13.7 s, 23.1 and 24.3 s, and 2.04M and 2.32M. In all four the lost tail broke 103 to 152 of 8M connections, no port was bound twice, and the counters' check failed | **Missed** |
| `planned-changes.toml`: upgrades, a rollback, a larger table, a new key and reloads | No packet is lost | None, in one run of the restarts and one of the reloads | Met |
| `planned-changes-with-crashes.toml` | No connection breaks | None in seven crashes, at fixed points | Met |
| `scripts/measure-migration`: the stop and start from 0.4.0, with 19.4M entries | 10 s | 5.5 s to stop, and 5.8 s to start in each of three runs. The start has [become faster since](takeover-and-restart.md#the-start-from-040) | **Missed** |
| [`site-losses.toml`](../docs/deploy/sites.md#distance), 20 ms between the sites, medians of five | 20 ms for established connections, and 80 for new ones | 16.7, 17.2 and 17.4 ms; 74.9, 75.3 and 76.0 ms | Met |
| A node restarts there at the reference load | It is protected in 30 s | 8.9 s | Met |
| [A fleet of 48 machines](fleet-in-three-sites.md) in three sites, at e748be2f, with a threshold of 24 to 38 ms | A machine's loss costs 50 ms | 58, 15 and 80 ms, and twice no outage | **Missed** where one showed |
| The same | A site's loss costs under 1 s | 53, 113, 42, 210 and 60 ms, and no connection broke. The run failed, since packets were lost when a site returned | Met |
| A row is corrupted on purpose | It is repaired in 60 s | `FTNAT_DEFAULT_ROW_CHECK=1 scripts/test ACorruptedRow` took 52 s for the primary and for a replica, with ten rows, at 3a25bb05 | Met with a small table |

### Routed takeover

`sudo scripts/test-real-clients measure_routed.py -s -n 0` sends 16 UDP flows of 1,000 packets a second through [the lab's network](../docs/start/lab.md), and reports the longest gap after each silent crash.
When only BFD moved the traffic, the median was about 300 ms. [The journal](figures-before-0.5.0.md#routed-takeover) has those runs.

| Case | Target | Median and worst gap, ms | Verdict |
| --- | --- | --- | --- |
| BIRD, 20 crashes | 10 and 25 ms | Alone: 8.5 and 10.3 at d22c93bd, and 8.7 and 12.4 at 682bedfd. Beside other tests: 10.4 and 16.5, and 10.5 and 41.0, at 2f9b5692; 12.6 and 19.8 at 08320be3 | Met only alone |
| FRR on the nodes, 10 crashes, at 2f9b5692 | | 63.6 and 188. FRR holds each route change for 50 ms | |
| BIRD and 1,000 prefixes, 8 crashes, at 2f9b5692 | | 54.3 and 68.0 | |
| 8 pauses, at 2f9b5692 | No packet is lost | None was | Met |
| 10 cuts of the peer network, at 2f9b5692 | No node has all traffic for over 10 ms | At most 1.6 ms | Met |
| Ten minutes without a fault | No MED changes | Alone at d22c93bd: none, and a longest gap of 6.9 ms. Beside other tests at 08320be3: 26 changes, and no loss | Met only alone |

### DPDK

`--port dpdk` uses [memif devices](../bench/dpdk/README.md), with `vm.nr_hugepages=2800`. These are [single runs](dpdk-port.md#more-threads-for-the-switch-gain-nothing), shortly before 3a25bb05 unless a commit is named.

| Command | Target | Result | Verdict |
| --- | --- | --- | --- |
| `crashes.toml`, with five crashes | A median of 4 ms, and a worst of 20 | 4.8 and 7.4 ms, at the reference load | **Missed** |
| `single-faults.toml`, at 915d3a5c | It passes | It passed 32 faults, at a threshold of 1.5 ms | Met |
| `carrier.toml --duration 13 --workers 10 --generator-threads 13` | 100 Gbps and 1M connections a second | It failed with 87 Gbps and 0.56M, and would need about 40 vCPUs | **Missed** |

### Other figures

At d6ccc8c9 and the reference load, an IPFIX collector got a record of each of 4,990,043 connections through a crash, and the troubleshooting commands answered within the target of 1 s.
[On separate machines](reference-state-on-separate-machines.md) with a nearly saturated virtual network, a restarted node with 20M entries needed 14 to 40 s, and 12 to 29 s with 0.5.0.
[The earlier runs](figures-before-0.5.0.md) also cover link faults, false alarms, shared segments and separate machines. `scripts/fault-suite` failed there, which is a [known issue](../README.md#known-issues).
