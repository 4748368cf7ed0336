# Power loss on all three nodes

## Problem

After a power loss on all three nodes and `ftnat recover`, one run on separate machines had 362 broken connections, 1,822
changed translations and 121 double-bound ports. The log was written every 50 ms and synced every 200 ms, by the thread
that also wrote snapshots. The recovered NAT then gave the ports of the lost tail to other inside endpoints, and
`ftnat lookup` answered with certainty for the lost interval.

A first packet cannot wait for a disk within its 50 us target, so by default some tail is lost. There are three separate
questions: how short it can be, how to keep its ports from others, and what it costs to lose nothing.

## A short tail

The log has its own thread, which shares only a lock around the file list with the snapshots.

`ftnat bench --scale 0.02 --workers 2 --no-pin` (4,000 connections a second) on 8 shared CPUs of an AMD EPYC VM, with one
virtual ext4 disk, three alternating runs. The cores and writes are those of the primary's disk threads. The violations come
from separate runs with SIGKILL on all three nodes, which keeps the page cache.

| Sync | Syncs/s | Cores | MB/s | First packet median, ms | p99, ms | Broken/changed/double-bound |
| --- | --- | --- | --- | --- | --- | --- |
| 200 ms (before) | 5 at most | 0.004-0.007 | 0.7-0.8 | 0.54, 0.71, 0.45 | 1.9, 3.1, 1.7 | 22/4/9, 18/20/4, 8/5/1 |
| **5 ms** | 188-194 | 0.04-0.08 | 1.5-1.6 | 0.50, 0.61, 0.46 | 2.4, 2.3, 1.3 | 0/0/0, 7/8/0, 4/4/0 |
| Back to back | 797-852 | 0.17-0.19 | 4.0-4.3 | 0.55, 0.57, 0.54 | 1.9, 2.3, 1.5 | Not run |
| `wait_for_disk` | 1,461-2,901 | 0.19-0.31 | 5.1-9.5 | 2.23, 1.47, 1.34 | 7.8, 8.8, 2.8 | 0/0/0 three times |

A sync takes 0.1 to 0.4 ms of CPU here, whatever its size. Back to back would shorten the tail by about 4 ms for a tenth of a
core more on each node, so 5 ms is the default and the interval is a setting. Neither shows in the packet latency, but that is
half a millisecond in this setup and would hide a small effect. The first run of each of the first two rows also refused
connections (362 and 509), which was not investigated.

With real power loss on separate machines, at 16,000 connections a second, the default gave 0/0/0 in four of six runs, and
19/98/0 and 35/72/0. `wait_for_disk` gave 0/0/0 in all six. The last section has the setup.

## The ports of the tail, first design: a recovery reserve

This is what f00ffe8 has. [Reserved ports](port-reservations.md) replaced it.

There are two ways to bind a lost port again: its block goes to another subscriber, or its block was already owned and the
same subscriber gets the port for another inside port. The second is the less harmful. Only the last option was built.

| Option | Why not |
| --- | --- |
| Refuse new connections for a timeout | Two hours without service |
| Sync a block's allocation before its first packet | It puts the disk into the first packet's p99, and a full disk stops service |
| Compute the tail's choices from the hash | The hash covers the inside port, which is lost |
| A cursor for each address, which a recovery advances | The skipped blocks return after one lap, not after a timeout |
| Always take the lowest free block | The best use of the pool, but blocks become predictable (RFC 6888 REQ-15) |
| Two fixed classes that alternate | It proves nothing once an address is half full |
| **A random block in a window that grows from half of the address, and the rest from the top after a recovery** | Chosen. It costs one bit of port entropy and no capacity, and it gives way gradually |

- **Stale blocks.** A block row holds the recovery generation in five spare bits of its owner, which are zero in old snapshots.
  A subscriber with only stale blocks takes a new one while the address is below two thirds. With no such limit the extra blocks
  of a crowded address would use up the reserve, and trade the lesser harm for the greater.
- **That choice is a logged input.** It reads the address's count without its lock, so replay could see another value. The
  record's length already says whether a block was taken.
- **A released stale block keeps a mark.** Otherwise a block from an earlier quarantine, at the top of the address, would be the
  first choice again. Holding stale blocks until the end instead would double the pool's use for two hours.
- **A recovery is recognized by its epoch gap**, in the log and in the audit trail. So neither format changed, old trails get
  the lookup warning too, and it still works if the elected node fails before its first batch.
- **Every recovery is treated as lossy.** A primary that kept its memory cannot prove that the other two did not elect a successor.

In `LostTailTest`, the same traffic without the barrier binds more than 100 lost ports again, and none with it.

### Cost of a new connection

`packet_path_benchmark --benchmark_filter=open_connection`, with its policy edited for each column, in ns of CPU. One connection
in four takes a block there. The machine was busy, and equal runs differ by 20% or more.

| Search | Pool use at the end | Whole address (before) | Window | Quarantine |
| --- | --- | --- | --- | --- |
| Block rows | 12% | 1047, 1116, 941 | 1155, 1128, 900 | 1305, 1223, 1109 |
| Block rows | 48% | 975, 961, 1045 | 1156, 1020, 1097 | 1851, 1649, 1444 |
| **A bitmap for each address** | 12% | 1144, 942, 913 | 1024, 1047, 949 | 1162, 1117, 993 |
| **A bitmap for each address** | 48% | 1029, 714, 891 | 1079, 1012, 944 | 1061, 1086, 816 |

The "before" column always searches the rows. The bitmap removes the cost of the ordered search. The window was slower than the
old search in five of the last six pairs, by a median of 5%; a quiet machine must show whether that is real.

## Wrong guesses

- **A setting, applied by a reload after the upgrade, would do as the switch.** A fleet's agent reloads every new primary, so it
  would have switched in the middle of an upgrade, and an old replica cannot replay the new choice. Nodes now announce a replay
  revision in a heartbeat field that old nodes only compare with 0. In a rolling upgrade from 0.1.0 under load, with a switchover
  and a reload after each step, the reserve came on after the third node, and no replay diverged. Restarting a node with 0.1.0
  then made it discard its state twice before the primary had switched the reserve off. No packet was lost.
- **A synced log is durable.** After a restart the log had a new history, which could not be loaded until a full snapshot
  existed. The `wait_for_disk` test found it as 100 packets dropped at the hold limit after a recovery. By default it would have
  lost the recovery's own barrier to a second power loss. A restart now extends the loaded history, unless a file was damaged.

## Waiting for the disk

The workers release at the lesser of the committed batch and the primary's durable batch. Only committed batches are written, so
the sync follows the round trip instead of overlapping it. Counting a replica's sync would hide a slow disk, but needs a new field
in the acknowledgment. It is off by default because of the latency above: on separate machines with a 20 ms sync, the median
first packet took 48 ms against 5 to 7 ms. Those runs also refused about 110,000 more connections, for a reason that was not found.

## Cost and effect on one machine, at 6ee76cd

`ftnat bench WORKLOAD --scale 0.02 --workers 2 --no-pin` (100,000 packets and 4,000 new connections a second), three
runs each, on 8 shared CPUs of an AMD EPYC VM with all three nodes on one virtual disk. The threads sleep when idle,
so the latencies compare only with each other. The last column is from a workload with
`fault = [{ at_s = 2, target = "all", action = "kill", duration_s = 0.2 }]` and `ftnat recover`; that keeps the page
cache.

| `--set replication.` | First packet: median, p99 in ms | Syncs/s | Disk threads' cores | Broken, changed, double-bound |
| --- | --- | --- | --- | --- |
| Defaults | 0.46-0.61, 1.3-2.4 | 188-194 | 0.04-0.08 | 0-7, 0-8, 0 |
| `disk_sync_interval_ms=0` | 0.54-0.57, 1.5-2.3 | 797-852 | 0.17-0.19 | Not measured |
| `wait_for_disk=true` | 1.3-2.2, 2.8-8.8 | 1,461-2,901 | 0.19-0.31 | 0, 0, 0 |

## Real power losses under the bench

Three nodes of 4 cores with `--workers 2`, at `--scale 0.05 --headers-only` (10,000 new connections/s and 400,000 live ones).
Twice in each run, 8 to 9 s apart, all three nodes lost power, their disks dropped what was not synced, and `ftnat recover`
resumed the group, 2.5 to 4.8 s later. So the second loss fell in the first one's quarantine.
`--set workload.nat.external_address_count=2400` gives the fuller pool. A cell has one figure for each run. No port was bound twice in any run.

| `wait_for_disk` | Time of a sync | Pool in use | Broken connections | Packets with a changed translation | First packet's median latency in ms |
| --- | --- | --- | --- | --- | --- |
| `false` | 1-3 ms | 12% | 22 | 35 | 4.0 |
| `false` | 1-3 ms | 84% | 32, 33 | 77, 82 | 5.0, 3.9 |
| `false` | Up to 100 ms, at 400 IOPS | 12% | 0 | 0 | 4.3 |
| `false` | Up to 100 ms, at 400 IOPS | 84% | 30, 37 | 65, 67 | 3.9, 4.3 |
| `true` | 1-3 ms | 84% | 0 | 0 | 6.9 |

The first packet's p99, which includes the seconds after each recovery, is 170-230 ms with the fast disks and 470-480 ms with the capped ones.

## One machine's power loss, when every node forwards

The targets, on separate machines with default settings: the nodes drop nothing in 10 minutes, and a power loss of the primary costs at most 20 ms.

A group is three nodes and a generator with the gateway, each on an 8-vCPU AMD EPYC (Zen 5) VM. There were four such sets of machines, W to Z. The
virtual network has an MTU of 60,000 and a round trip of about 2 ms, and takes half a core of each machine. The hosts withheld up to about
one vCPU in eight. The election timeout was mostly 7-16 ms, and 22 ms at worst.

```sh
ftnat bench workloads/kenmare.toml --scale S --duration D --workers 2 --group group.toml \
  --nodes m1:7471,m2:7471,m3:7471 --gateway m4:7470 --set datapath.steering=MODE
ftnat run --config group.toml --node a --bootstrap    # On m1; b on m2, c on m3.
ftnat bench workloads/kenmare.toml --scale S --duration D --group group.toml --headers-only --report report.json
```

`--scale 0.02` is 100,000 packets and 4,000 new connections a second. The builds had two uncommitted additions: a dump of the
bench's 1 ms bins, and in some fault runs a log line for each step of an election. No run whose report was read had a violation or a refusal.
A + after a commit means that the build also had the change of 3559549, [the steering timeout](#the-steering-timeout).

### Ten minutes without a fault

No node fetched a snapshot, or counted a drop other than those that the workload asks for.

| Commit | Scale | Steering | Set | Valid packets | Lost | Elections | Latency in ms: median, p99, highest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 44d3118 | 0.02 | primary | Y | 59.7M | 0 | 10 | 2.7, 10, 71 |
| 44d3118 | 0.02 | spread | Z | 59.7M | 0 | 11 | 3.1, 14, 88 |
| bfe3dac | 0.05 | primary | Y | 149.2M | **22,904** | Not kept; the last epoch was 81 | Not kept |
| bfe3dac | 0.05 | spread | Z | 149.2M | 0 | 9 | 3.3, 13, 318 |
| 2cbe7ac+ | 0.05 | primary | Y | 149.2M | **35,149** | 8 | 2.7, 16, 266 |
| 2cbe7ac+ | 0.05 | spread | Z | 149.2M | 0 | 11 | 2.7, 11, 75 |
| b07591b | 0.02 | primary | New | 59.7M | 0 | 3 | 1.7, 7, 37 |
| b07591b | 0.02 | spread | New | 59.7M | 0 | 10 | 2.7, 12, 67 |

The third run's report was deleted unread, so its violations are unknown; its bins and counters remained. It lost packets in 11 bursts, and
the five that were examined had latencies of 100-130 ms. No node, gateway, socket or interface counted those drops. So the virtual
network probably lost them, on the one path that had all the traffic. The fifth run failed `loss`, again with no such drop at a node or the gateway.
The sets were not exchanged, so the cause may be Y's machines and not the steering.

### Power loss of the primary

At `--scale 0.02`. The node's processes end without closing a connection, and its unsynced writes are dropped. It then restarts and gets the role back.
The figure is `unplanned_outages[].outage_ms`. A replica's outage is listed where an election had moved the role first.

| Commit | Steering | Set | Outages in ms | Packets lost in each | Replica's outage |
| --- | --- | --- | --- | --- | --- |
| 0aefc6b (0.2.0) | | Y | 40, 38, 39, 40, 36, 41, 35, 37, 46, 43; and 42 with no fault | 3,258-4,226 | |
| 44d3118 | primary | W | **29**; one more lost nothing | 996 | |
| 44d3118 | spread | X | 10, 20, 16, 11, from the bins | 245-397 | 12 |
| 7869b18 | primary | W | 13, 11, 9, 13, 13, 10 | 735-1,054 | |
| c8f33fe | spread | Z | 11, 8, 12, 10, 12, 10, 12, 11, 13 | 226-335 | 14 |
| bfe3dac | primary | W | 13, 8, 11, 9, 19, 14, 14, 14; two more lost nothing | 514-1,045 | |
| bfe3dac | spread | X | **25**, 20, 15, 12, 14, 12, 11, 16, **23** | 254-547 | 16 |
| bfe3dac | primary | W | 18, 13, 17, **24**, 15, 16, **21**; three more lost nothing | 940-1,667 | |
| bfe3dac | spread | X | 18, 12, 8, 13, 10, 14, 11, 9, 10, 8 | 170-322 | |
| 2cbe7ac+ | primary | W | 10, 10, 9, 12, 10, 7, 10, 10, 9; one more lost nothing | 486-732 | |
| 2cbe7ac+ | spread | X | 20, 19, 14, 17, 15, 20, 16, 17, **21** | 314-559 | 12 |
| b07591b | primary | New | 11, 17, **26**, **35**, 14, 9, 6, 9, 8 | 409-812; 795 and 701 in the two long ones | |
| b07591b | spread | New | 15, 18, 12, 10, 12, 13, 13, 12, 17 | 198-484 | |

Where nothing was lost, the traffic was presumably at another node: the gateway moved it about every other second.

**The figure hides most of the election.** `slow_threshold_us` was 12-27 ms on this network, and 17 ms for 0.2.0, so a packet that waits less for
the new primary does not count. At 2cbe7ac+ the gateway heard of a serving primary 17-24 ms after the first disturbed packet on W, and 26-42 ms on X.
In two traced elections, 7 and 9 ms passed from the suspicion to the first commit. That is six one-way trips. A vote that also opened the log's session would
save two; that was not built.

### The steering timeout

In the outages of 23 and 25 ms, the dead node lost all of its share for 17-19 ms, although its peers' timeouts were 9-13 ms. Traffic is meant to
move before the role, but the gateway used three quarters of the dead node's own timeout. That node had begun to suspect a peer 89 times in the run, and
the others 39 and 38 times: a stall of one machine's network is a gap from both of its peers, and raises its timeout twice.

- The first guess was that a noisy replica raised everybody's timeout, and that a timeout for each peer would help. The noisy machine was the primary.
- Since 3559549 a node gives the network three quarters of the shortest timeout among the live nodes.
- The gain is not separated from the hosts' noise: there is one run for each steering, and W was at its quietest then and X at its noisiest.

### Other faults

One each at 7869b18, for 2 s. The figure is the disturbance in the bins, in ms, and the packets lost.

| Fault | primary (W) | spread (X) |
| --- | --- | --- |
| The primary is cut off from everything | 13, 952 | 34, 115 |
| From both peers | 21, 280 | 37, 143 |
| From both peers, inbound only | 24, 254 | 40, 174 |
| From one peer | No loss | 30, 128 |
| From the gateway, inbound only | 30, 2,971 | 31, 956 |
| From the gateway, outbound only | 12, 968 | 16, 446 |
| The primary is paused | 16, 1,021 | 15, 341 |
| A replica loses power, twice | No loss | 14, 354; 20, 403 |

Both runs failed the bench's `loss` check, since with `--group` it excuses only the outages that it recognizes. It required the loss of half of the packets,
and so saw no outage at all with "spread". Since c8f33fe half of one node's share suffices. A cut that loses only held packets is still not recognized.

### The promise check

The commands of tests/promise/README.md, with `--duration 90 --rate 10000 --block-size 64`, and `--all-lookups` on all three trails. chrony
set the clocks. Each run has five kinds of cut, a pause, switchovers, a replica's power loss and two of node a, which was made the primary first.
It returns with an empty disk from the second.

| Commit | Steering | Seed | Sent | Emitted | Epochs | Lookups | Failed checks, of 21 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Shortly before c8f33fe | primary | 300 | 1,039,385 | 562,153 | 14 | 3,730 | None |
| Shortly before c8f33fe | spread | 301 | 1,083,047 | 618,518 | 18 | 4,080 | None |
| 2cbe7ac+ | primary | 310 | 1,066,745 | 600,420 | 14 | 3,702 | None |
| 2cbe7ac+ | spread | 311 | 1,059,780 | 574,903 | 15 | 3,788 | None |
| 5ec8855+; 55 s, two kinds of cut | primary | 322 | 641,978 | 360,317 | 11 | Not run | None |
| 5ec8855+; 55 s, two kinds of cut | spread | 323 | 646,134 | 355,760 | 16 | Not run | None |
| b07591b; 100 s, `--lease-ms 0` | primary | 410 | 1,162,847 | 627,272 | 15 | 3,990 | None |
| b07591b; 100 s, `--lease-ms 0` | spread | 411 | 1,178,995 | 653,191 | 14 | 3,968 | None |
| b07591b; 100 s, `--lease-ms 200` | primary | 420 | 1,183,201 | 644,539 | 14 | 3,938 | None |
| b07591b; 100 s, `--lease-ms 200` | spread | 421 | 1,188,825 | 651,665 | 15 | 4,042 | None |

A remote run does not judge `counters` or `lossless_events`.
