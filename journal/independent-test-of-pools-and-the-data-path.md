# Independent test of pools, classes and the data path

A model that wrote none of this code tested commits a1c1587b and 2a678602 against the manual: three real nodes on the ring port, on four CPUs of an overloaded machine.
It found no wrong translation, verdict, count or `lookup` answer.

## Method

A Python client sends TCP and UDP frames in bursts of 3 to 64, with varied sizes, TTLs, IP and TCP options, and Ethernet padding. Each reload installs a new random policy:
inside prefixes, three pools, exclusions, block sizes, pairing, classes, filtering and `max_tcp_mss`. Three of the seven runs have so few blocks and such low quotas that refusals are common.

| Check | Promise |
| --- | --- |
| Each emitted packet equals one built from scratch, and appears once | P2, P4, checksums, MSS clamping |
| No external endpoint has two live inside endpoints | P3 |
| A new mapping is in its class's pool and not excluded, under a policy in force while its packet waited | Pools and classes |
| An unknown remote endpoint passes only if the filtering of the opening admits it | Filtering |
| No live connection gets a RST or an ICMP error | RSTs and `reject` rules |
| After each operation, up to 700 connections pass both ways on a random node, within four attempts | P2; no reload ends a connection |
| `counters` rises by exactly the emitted packets and bytes across a reload and a switchover | Traffic counts |
| `lookup` names the subscriber of 150 random flows, on a random node, at the end of a run | The audit trail across reloads |
| No node reports a divergence, with `row_check_interval_ms = 500` | No false alarm from the comparison of rows |

As a control, one run skipped its reloads and emptied the disks at each power loss. The checker then reported wrong frames, ports bound twice, wrong pools, admitted
remote endpoints, RSTs, broken connections and wrong `lookup` answers.

## What passed

Seven runs sent 2.8M frames and opened 89,524 flows. They had 100 reloads, 54 reloads with a crash 10 to 150 ms after the command's start, 46 other crashes (some with an emptied disk),
65 pauses, 53 switchovers, 23 clean restarts of the group, 22 kills of all three nodes, and 24 comparisons of the counters.

Directed cases passed too:

- A removed subscriber's fragments, hairpins and ICMP errors on each node after a crash, and its counters through four changes of its prefix.
- Eight successive filtering modes, the timeouts of a removed class, and static mappings in another pool or on an excluded address.
- `reject` for inbound, hairpin and ICMP packets; the MSS of hairpins and of repeated SYN-ACKs; the RST after `connections --end`.
- Quotas for each protocol, through a crash and a restart.
- Every 16-bit payload value, and so every checksum, on steady outbound UDP and inbound TCP packets; frames with one and two VLAN tags.
- The data directories of 0.4.0 with `address_dependent` filtering and blocks of 100 ports, followed by a reload and a crash.
- 18 valid and invalid files through `reload`, with a round trip of `show-config` for the valid ones.

## Finds

| Find | Cause | State |
| --- | --- | --- |
| `workloads/peer-to-peer.toml` at scale 0.02 failed its `counters` check in four of four runs, by 357 to 530 packets. 0.4.0 fails too | Its partition never ends, so the old primary cannot commit its last counts, and the bench allows for that only after a crash. With a partition of 1 s the counters are exact | A fault of the bench, open when this was written |
| docs/pools.md said that connections keep their filtering when their subscriber changes class | A class with `address_and_port_dependent` applies at once, like a change of `filtering` | The page is corrected |
| A reload that renames all 255 classes is refused, which the page did not say | A removed class keeps its index while it has connections. The error says so | The page is corrected |

## Not tested

- The client sent about 4,000 frames a second, so it caused no overload. One run of `workloads/overload-crash.toml` at scale 0.3 had no violation, but failed with an outage of
  1,474 ms. The generator and three nodes shared four CPUs at a load average of about 85, so that says nothing about P5.
- The kills of all three nodes kept the page cache, and followed 1 s without new connections. So no unsynced tail was lost.
- IPFIX and syslog exports, cold standbys, `output_commit = "all"`, the other ports, and the vector targets other than this CPU's.
