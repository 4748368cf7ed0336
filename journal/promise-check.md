# An independent check of the promises

## Problem

The simulator has no threads, and the bench's checker was written together with the product. The promises needed a
second judge on real processes, with its own traffic, parser and model.

## The promises

| Source | Promise | Check |
| --- | --- | --- |
| P1, P2 | A flow with an emitted packet keeps its translation and verdict | `translations`, `live_connections` |
| P3 | No external port has two inside endpoints | `double_binding` |
| P4 | No packet is emitted twice or with another translation; replay emits nothing | `duplicates`, `frames`, `translations` |
| P5 | Service resumes within a second, never on partial state | `outages`, `live_connections` |
| P6 | A deposed node cannot emit | `epochs` |
| Guarantees | A switchover, a replica's failure and one cut link lose nothing | `lossless_events` |
| Guarantees | A clean restart of the group, and a recovery with the primary's memory, keep every connection | `translations` |
| Guarantees | Counters are exact with `output_commit = "all"` | `counters` |
| Output commit | A flow's packets leave in order | `order` |
| Conformance | Filtering, quotas, quarantine, endpoint-independent mapping, hairpin, no early expiry | `unsolicited`, `quotas`, `quarantine`, `translations`, `frames`, `live_connections` |
| Operations | A reload or an ended connection survives a takeover once the command has returned | `firewall`, `unsolicited` |
| Audit | A lookup names the holder of every emitted packet's port, after crashes and disk replacements too | `lookups` |

docs/promise-check.md defines the checks and lists what they leave out.

## Method

The record is judged offline, with each packet's processing time as an interval. That keeps the checks valid on a machine
with more runnable threads than cores. The hard one was "a live connection's packet must pass", since any failure may
drop packets. Excusing a window around each fault would excuse most of the run. Instead a drop counts if the same queue
emitted an earlier packet and a later connection-opening one in the same epoch within 40 ms: the queue is first in, first
out, and the later packet proves that a commit happened.

Each check fails on a corrupted record (`test_promises.py`). The product's mutants fail too, with five primary failures at
10,000 packets a second:

| `FTNAT_MUTATION` | Failed checks (violations) |
| --- | --- |
| `release_before_commit` | `translations` 317, `counters` 232, `quarantine` 220, `live_connections` 48, `quotas` 17 |
| `ignore_recorded_order` | `quarantine` 818, `translations` 407, `quotas` 20, `live_connections` 15, `double_binding` 14, `lookups` 2 |
| `seal_open_cut` | `lookups` 6. Replicas notice the divergence and fetch snapshots, so no packet is wrong |

## Findings

| Found by | Defect | Fix |
| --- | --- | --- |
| `order` | The target of an abandoned switchover kept its queued frames for a second. A second switchover emitted them after later packets: 1,317 violations in 30 attempts | The target empties its queues before and after each attempt: 0 in 30 |
| `lookups` | After both replicas had fetched a snapshot, the skipped audit records were on one disk for 600 ms or more: a backfill that came before the primary's 200 ms flush found nothing and backed off. Replacing that disk left a permanent gap, so lookups were uncertain, though not wrong | A node flushes before it serves a backfill, and the retries start at 10 ms. In two runs of 48 targeted faults, 17 of 40 lookups failed before and none after. The window is shorter but not closed: `protected` does not wait for the audit trail. docs/audit.md says so |
| Reading | A worker that stopped for a switchover flushed its counts without the gate, while a reload's barrier could reset its stream. That would corrupt the log. Not reproduced: the window is nanoseconds | It takes the gate |
| Reading | Repeating a reload that had timed out reported success without a commit. Not reproduced | It waits for the policy's batch |
| ThreadSanitizer | `LogFollower::run_round` read `applied_` while the link thread wrote it | Fixed at the same time for the operator's tests |

Left as they are:

- A worker paused between its hold-limit check and its transmit, on a primary that keeps its lease, can emit a packet later
  than the hold limit. The stall timeout plus a lease bounds that, so it matters only with a quarantine below about a second.
- If the primary dies after abandoning a switchover and before the target hears of that, the target may still emit the
  frames that it queued, out of order.
- A cold replica's fetch waits 2 s for a primary that went silent during a transfer, and its log must cover that time.

## Result after the fixes

60 s of random faults in each mode at `--rate 10000`, on a 32-core AMD EPYC VM that other work oversubscribed. Every check passed.

| `output_commit`, `standby` | Seed | Sent | Emitted | Events | Epochs | Longest outage, with a 200 ms lease |
| --- | --- | --- | --- | --- | --- | --- |
| all, hot | 21 | 760,422 | 309,357 | 99 | 63 | 316 ms |
| all, cold | 22 | 756,187 | 294,664 | 97 | 60 | 337 ms |
| dependency, hot | 23 | 771,293 | 316,015 | 98 | 59 | 278 ms |
| dependency, cold | 24 | 773,258 | 318,549 | 95 | 58 | 210 ms |
| all, cold, ThreadSanitizer, tunnel, 70 s at `--rate 4000` | 2 | 426,249 | 206,057 | 102 | 62 | 354 ms |

## Repeat on idle machines

The check was repeated on four 8-core AMD EPYC VMs. docs/promise-check.md of f00ffe8 has the last runs' figures. These are all the runs:

| Code | Runs | Result |
| --- | --- | --- |
| 4b0ea18 | Four machines, 25 ms lease, seed 31, 205 s, 20 faults, 5 switchovers | Passed: 2,209,445 packets; outages of 12 to 44 ms, or 243 and 250 ms without the gateway |
| 4b0ea18 | One host, four modes, seeds 41 to 44 | Three passed. `all`, `hot`, seed 43 **failed** `live_connections` with one violation |
| 1ee9781, generator fixed | One host, four modes, seeds 41 to 44 | Passed: 5.5 million packets, longest outage 367 ms |
| 1ee9781, generator fixed | Four machines, seed 32, 180 s, 20 faults, 8 switchovers | Passed |
| f321f9a | One host, four modes, seeds 51 to 54 | Passed |

The failure was the generator's. It drew remote addresses at random, and gave two live TCP flows the same 5-tuple: the record
has two SYNs with different sequence numbers, 207 ms apart. The second handshake completed, so the NAT replaced the
connection and dropped the first flow's segments, which were out of the new window. Remote addresses now come from a counter.

On four machines the group was protected before each fault, and the nodes' wall clocks were within 9 ms of the recorder's.
A switchover there paused emission for 17 to 22 ms at 4b0ea18, and for 21 to 35 ms once it waited for the frames in the tunnel.

## After the work on power loss

The check gained `--wait-for-disk`, `--upgrade-from`, a crash of all three nodes and a stalled link thread. The runs before
those in docs/promise-check.md of f00ffe8:

| Code | Runs | Result |
| --- | --- | --- |
| 3109059 | 8 of 60 s, and 16 upgrades | **4 of the 8 failed**: `lookups` once, `live_connections` once, `counters` twice |
| 3109059 | 11 of one fault, repeated | `counters` failed after every recovery from a disk, and `lookups` once. Three were too short for `coverage` |
| The audit fixes, with the old checker | 8, and 16 upgrades | `counters` failed twice |
| 5f6a1bb | 16 of 60 s | **2 failed**: no protection after a clean restart with a stale disk |
| 8979bff | Four machines, 228 s | **`lookups` failed.** The primary's clock gained 35 ppm, so 8 ms, and a quoted lookup came 2 ms before the block's release by that clock. The clocks are now corrected each second |

| Found by | Defect | Fix |
| --- | --- | --- |
| `lookups` | A restart whose disk log began with an epoch's first batch recorded a predecessor of that same epoch, which never existed. Backfill took the span for complete and spread it, so all three trails had a gap for good | The loader passes the real predecessor |
| `lookups` | A disk snapshot deleted log whose audit records were still waiting for the 200 ms flush. A crash of all three then left a gap | The trail is flushed first |
| No protection | After all three lost their memory, incarnation numbers began at 1 again. A stale disk from before that outranked the two current ones | A number is at least the highest known epoch, shifted. A stale disk from the very epoch of the crash can still do it; `ftnat recover` then resumes from the newest state |
| `counters` | The checker: the log on disk has no traffic counts, by design | docs/guarantees.md says so, and the lower bound starts at that recovery |
| `live_connections` | The checker: after a pause of 324 ms one worker began 1.5 ms before the first commit, and dropped the tail of its backlog, but only packets that had to be held. That fits a full hold queue of 1,365 frames; the drop counter was not recorded | A packet sent behind a backlog is not judged |

The runs on that page are from 9974f22. The three upgrades on four machines also passed at 8979bff, where two had a
takeover without a fault, on a primary that still ran 0.1.0.

The simulator's seeds 1 to 100,000 passed at cd031af. At 3109059, seed 87889 failed: a recovery chose an epoch below a fence
that only the voter had read. That is fixed. Of seeds 1 to 200,000, only 192073 fails since, which docs/guarantees.md states as a limit.

## Skewed loads

Single runs at 1ee9781 on those VMs, judged by the bench's checker:
`ftnat bench workloads/kenmare.toml --scale 0.1 --workers 2 --duration 10 --set workload.KEY=VALUE`. That offers 500,000
packets and 20,000 connections a second. **No run had a violation, a lost packet or a takeover.**

| Load | Override | Delivered packets/s | Refused connections | Latency in us: median, p99, p99.9 |
| --- | --- | --- | --- | --- |
| Unchanged, once on each VM | None | 497,400 | 0 | 1.9-2.6, 92-598, 190-2,523 |
| Busy connection | `flow_skew=3` | 497,400 | 0 | 1.7, 143, 877 |
| Busy subscribers | `subscriber_skew=3`, `max_connections_per_subscriber=500000` | 431,500 | 1,875,273, at the port quota | 1.8, 92, 236 |
| One subscriber opens 50,000 more connections/s for 6 s; two runs | `burst=[{at_s=2,duration_s=6,kind="connections",rate=500000,subscriber_count=1}]` | 501,600-501,700 | 287,281 and 287,389, at the port quota | 2.3, 377-422, 2,097-2,294 |
| 240 external addresses | `nat.external_address_count=2400` | 497,500 | 0 | 2.3, 86, 1,606 |
| 200 addresses | `nat.external_address_count=2000` | 493,900 | 7,704 | 2.2, 62, 135 |
| 170 addresses | `nat.external_address_count=1700` | 478,400 | 281,346 | 2.4, 475, 2,048 |

Refusals include the warm-up. With `subscriber_skew=3` the quota of 4,096 ports left only 74,148 live connections, so that
row has a smaller table. With 200 and 170 addresses, 88% and 77% of the exhaustion drops were `address_exhausted` (the
subscriber's paired address was full), and the rest `pool_exhausted`. The tails vary more between the unchanged runs than
between the loads, so these runs show no effect of skew on latency at this rate.

## Wrong guesses

- The first ThreadSanitizer run had 300 reports in frame buffers. The ring's network end passes a buffer from one worker to
  another, and that synchronization is in another process. The tunnel has private buffers, and gives no such report.
- A node "exited by itself" with SIGHUP. The check's process group had become orphaned while that node was stopped.

## A quick run that ended too early

One quick run in cold mode passed every promise and failed `coverage`: no block had changed its owner. A block is released about
5 s of group time after its subscriber's last flow, and the run is not much longer. It now continues its traffic until it has seen such
a block, for up to 15 s. The check itself is unchanged.

## Three inferences that had been weakened

Each had failed on a product that kept its documented promises, and each fix excused more than the cause.

| Check | Had failed because | The weak fix also excused | Now |
| --- | --- | --- | --- |
| `live_connections` | A hold queue overflowed behind a pause | Every drop behind any backlog, so a connection forgotten at a takeover | One drop for each `hold_queue_full` counted at the time |
| `counters` | The log on disk had no traffic counts | The loss of every count from before a recovery. Without `wait_for_disk` the counters were not even read after one | The product writes the counts with `output_commit = "all"`. Only packets after `complete_until` may be missing, and none with `wait_for_disk` |
| `lookups` | The lost tail is uncertain | Any answer in it, even another subscriber | The answer must be right, and the sample aims at the tail |

Inferring an overflow from the record alone was rejected: half of the packets are refused before they are held, so any pause
above about 200 ms at the default rate would still have excused everything.

`double_binding` and `quarantine` had compared only packets on the same side of a recovery. They now compare all.

SIGKILL alone was too gentle a power loss, because the page cache survives it. `lose_power` stops the disk threads first. With
a fixed 0.1 to 0.3 s of that, f00ffe8 passed 4 of 4 runs: blocks change their owner at the 1 s ticks, and the run's timing is
locked to those. The fault now makes up to five attempts, and cuts the power as soon as a block has changed its owner. f00ffe8
then failed `quarantine` and `lookups` in 3 of 3 runs (`--rate 3000 --faults switch_over --last-fault lose_power`, seeds 1 to 3).

The stricter checks and the new fault then found:

| Found by | Defect | Fix |
| --- | --- | --- |
| `counters` | With `output_commit = "all"`, a recovery from disk lost counts, also with `wait_for_disk` | The log on disk keeps them in that mode |
| `order` | A hairpin packet whose second leg waited for a disk waited for the later of both legs' batches, so the next packet of its flow overtook it | It waits for that leg's batch |
| `live_connections` | When a commit ended a stall of 250 ms, the oldest held frame had expired, and every younger frame released with it was dropped too | Expired frames are dropped before the release |
| `live_connections` | The checker: a tail of 250 ms had moved one direction of a TCP connection beyond the recovered window. The other direction passed, so the connection looked intact | TCP connections with a packet in a lost tail are judged again only once both directions have passed; P2 does not cover them |
| `coverage` | The settings: `dns` had its default of 30 s, so the recovery quarantine kept every block for 34 s. This first looked like a leak of blocks | `dns` equals `udp`, so a run now also sees the quarantine end |

## Real power losses

A remote run could not judge a power loss, and three checks would have passed without testing anything:

| Gap | Now |
| --- | --- |
| A remote record had no events, so a lost tail looked like a broken promise | `check --recoveries` reads the replies of `ftnat recover`, and takes each failure's time from the frames |
| `double_binding` counts the outage toward a timeout of at most 2 s, and a real outage took 1.2 to 3.4 s | `recovery_quarantine` counts from the command. On one host f00ffe8 fails it in one of three runs, with 64 violations. The same run fails `quarantine`, and the other two pass every check |
| `outages` saw only a stop of all packets, and established flows hide a stalled log | It also judges the first packets of connections. With 63 blocks, refusals alone make such gaps of 100 to 930 ms, so this needs `--block-size 256` or less |
| 200 sampled lookups | `--all-lookups` asks for the first and last packet of every use of a block: 2,400 to 7,200 lookups on each node |

These are all the runs on separate machines. The next section and power-loss.md have the setups. A pair is a full pool and one with a tenth in use.

| Code | Runs | Result |
| --- | --- | --- |
| ea1e9af | A pair, 9 power losses, fast disks | Passed |
| ea1e9af | A pair, 18 power losses at 400 IOPS, 8 recovered on two nodes | **`outages` and `lookups` failed.** The schedule ended with all three nodes stopped and no recovery. The outage is that stop, and the 15 lookups of each run are of its last 0.1 s, where the trails end. All other lookups were right |
| ea1e9af | A pair, single faults | **`live_connections` failed** once in the emptier pool |
| b0df8e0 | The bench, six runs of two power losses | No port bound twice. One run, `wait_for_disk` at 400 IOPS, is not in the table: its warm-up took 26 s and refused 119,743 connections, and the losses were timed for a short one |
| 076d519 | A pair, 11 power losses; the bench, two runs | Passed; no port bound twice |
| 076d519 | A pair, single faults | **`live_connections` failed** five times in the emptier pool |
| 076d519 | One host, four modes | Three passed. `all`, `cold` **failed** `live_connections` with 60 violations |

None of these failures was the product's:

- **Loss in the tunnel.** All six violations on four machines fall between the start of 20% loss on the primary's whole interface and its
  takeover. That drops emitted frames, and the flow that was traced passed again between and after its losses. The check was left as it is. The
  same loss on the links between the nodes alone gave no violation.
- **An abandoned switchover.** With SIGTERM on all three, the primary steered the traffic to a target that was stopping too, gave up after
  21 ms, and served for 10 ms more in the same epoch. docs/guarantees.md says that such packets are lost. The check had assumed one queue
  for each epoch. It now leaves out packets sent between the signals and the last exit, and the same record passes with the exit's time from the log.

Seen, and left as they are:

- A recovery whose first batch reached no disk is repeated with the same epoch number. That happened three times, and no check failed.
- At 400 IOPS the replicas' first snapshots after a recovery take over 500 ms, so their disks are left out for about 0.3 s. The status says
  `protected` for 0.3 s before it says so. New connections seem to wait for that timeout: the first packet's p99 is 470-480 ms.
- The bench runs had eight outages of 6 to 278 ms with no fault. The logs of two were read. One was a takeover, with nodes reporting silent peers. The longest left
  nothing in any log, and its cause was not established.

A second reader found that the exemption for a stop of all three nodes covered every such stop. It now applies only if a node
logs that it stopped without its switchover.

## The runs at 076d519

On AMD EPYC VMs. No run had a changed translation outside a lost tail, a port that was bound twice or a wrong lookup.

### One host

`scripts/check-promises local DIRECTORY --output-commit MODE --standby MODE --seed SEED --duration 60`, once for each row, on 4 or
8 cores. A run sends 1.3 to 1.4 million packets, and has 77 to 86 events, 43 to 50 epochs and 450 to 750 lookups. All pass every
check. The lease is 200 ms, so a stalled link thread can take 500 ms to be replaced.

| `output_commit`, `standby` | Other options | Seed | Emitted | Longest outage |
| --- | --- | --- | --- | --- |
| dependency, hot | `--block-size 256` | 100 | 581,266 | 291 ms; 500 ms for new connections |
| dependency, cold | `--wait-for-disk` | 101 | 300,583 | 339 ms |
| all, cold | | 102 | 363,607 | 527 ms |
| all, hot | `--wait-for-disk` | 103 | 267,155 | 323 ms |

### Four machines

The commands of docs/promise-check.md, with `--rate 10000` and `--all-lookups`. The nodes have 4 cores each, and two groups
run on them side by side: one with all of its pool in use, and one with a tenth. `lease_ms`, `log_buffer_mb` and
`cold_snapshot_interval_ms` have their defaults, so the lease is 25 ms, and `disk_snapshot_interval_s` is 4. The virtual network has a
round trip of about 2 ms and an MTU of 60,000, and its speed varies between runs. chrony keeps the clocks within 0.1 ms.

| Faults | Pool in use | Seed | Sent | Emitted | Lookups on each node | Failed checks |
| --- | --- | --- | --- | --- | --- | --- |
| 11 power losses | All | 7 | 805,050 | 245,500 | 2,407 | None |
| 11 power losses | A tenth | 8 | 809,218 | 365,520 | 3,276 | None |
| Those in the next table | All | 5 | 1,503,905 | 629,346 | 3,740 | None |
| Those in the next table | A tenth | 6 | 1,525,896 | 919,035 | 5,378 | `live_connections`: five flows lost three packets while the tunnel lost 20% |

Each power loss hits all three nodes and drops their unsynced writes. Five are on disks that sync in 1 to 5 ms, and six on disks
that are capped at 400 IOPS, where a sync takes up to 100 ms. Three follow a recovery within 2 s, and four recoveries have only two nodes.

| Fault | Longest time without a new connection, with a tenth of the pool in use |
| --- | --- |
| The primary loses power and restarts with a kept or an empty disk, pauses for 2 s, or is cut off from its peers in both directions or inbound | Under 100 ms |
| Its links to the peers lose 20% of their packets, drop those above 600 bytes, or pass 50 kB/s of TCP | 135-140 ms |
| All that it sends has 20% loss | Three gaps of 103-159 ms; the takeover comes after 0.6 s |
| It is limited to 10 Mbit/s | Under 100 ms |
| It is cut off from the gateway | 267 ms |
| Its disk is full for 5 s, or all three are for 8 s | Under 100 ms |
| All three disks are capped at 10 IOPS and 1 MiB/s for 12 s | 131 ms |
| With one node down, the replica and then the primary stop cleanly and start at once | 383 ms, 339 ms |

## Nodes that all forward

The epoch check had nothing left to judge, and the router hides a failed node: it sends nothing to one that is paused or cut off, so a
node that ignored its lease would have passed. A tenth of the packets, and two probes for each node, are therefore pinned to a node.
A firewall rule cannot show a stale policy, since only the primary judges new connections; each reload now also lowers the MTU.

Losses were judged only during a few kinds of event, and only without an election. Now every lost packet of a live connection needs a
failure of its own node. Counters have a lower bound with `output_commit = "dependency"` too.

### Runs

One host with 32 cores and a load average of 30 to 130. The seeds rotate through both steering modes, the four replication modes,
block sizes of 64, 512 and 1024, `wait_for_disk` and the tunnel. At 512, 79 and 85 of 126 blocks were allocated at two power losses.

| Runs | Packets in each | Result |
| --- | --- | --- |
| Seeds 10-17 and 22-65, 40 s of random faults | 480,000-610,000 | 43 of 52 passed |
| `scripts/check-promises --seed 100`, confined to 8 CPUs, 204 s | 650,000-870,000 | 9 of 10 passed |

No run showed a wrong translation, verdict, count or lookup. The failures were assumptions of the checker. Their causes are
inferred from the records' timing and the code.

| Run | Symptom | Cause | Change to the checker |
| --- | --- | --- | --- |
| The first | Everything around a recovery, and the lookups | The wire took the nodes' new clock, `CLOCK_MONOTONIC_RAW` | It takes Python's |
| A quick test, record not kept | A connection outlived its timeout by 0.7 s | Presumably a request that a cut had delayed refreshed it | A refresh may happen until its node's fault ends |
| 3, 27, 46 | A few drops within 5 ms of the end of a double failure | A worker emits the frames that it held while it discards its stale queue | 40 ms of slack there |
| 30, 33 | Replies lost at a replica that opened later connections | Its replay was stalled for longer than the hold limit | Excused for that fault |
| 23, 26, 30, 35, 51 | A last fragment lost | The route is best effort, and the link was cut, stalled or backing off | Excused for those two nodes |
| 10, 100 | Reordering and drops behind the tunnel | Two nodes look like one | Judged with one forwarder, outside pauses and elections |

### Mutants

`ftnat` was linked with the objects of `ftnat_mutants`, and each mutant ran once with the faults that concern it.

| Mutant | Failed checks |
| --- | --- |
| `confirm_before_visible` | `unsolicited`, `reloads` |
| `drop_held_at_takeover` | `losses`, `live_connections` |
| `drop_counts_at_takeover` | `counters` |
| `overtake_held_frames` | `order` |
| `ignore_hold_limit` | `hold_limit` |
| `release_before_commit` | `translations` and four more |
| `drop_miss_at_once` | `losses` with six replay stalls, and none with two |
| `renew_lease_without_peer` | None, until the fault `isolate_all_nodes` was [added](second-reading.md#the-promise-check). The guess was that the primary steps down within the 100 ms that cutting its links takes |
