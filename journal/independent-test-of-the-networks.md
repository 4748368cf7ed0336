# An independent test of the real networks

A model that had not written the code tested the segment, the routed attachment and the DPDK port against the manual, and against 0.4.0.

## Method

Three nodes ran in the namespaces of `tests/real_clients`, with the files of `packaging/routed`, two workers, `busy_poll_us = 0` and otherwise default timers. DPDK used af_packet.
A recorder sent numbered 1,500-byte UDP packets in both directions of 64 connections, 1,500 a second each way, and 50 first packets a second. It counted lost, duplicated, late and
mistranslated ones. Each fault lasted 2.5 to 5 s. The host was heavily loaded, and most figures are from one run, so they show tens of milliseconds at best.
Times run from the fault's command to the last lost packet. No run had a mistranslated packet.

## Finds

| Find | With the trigger | Without it | Outcome |
| --- | --- | --- | --- |
| Every node forwarded frames for a virtual MAC, which a switch floods after a flush of its table | 1,190 duplicates; 2,186 with `"spread"` | 0 | Fixed: a node needs the claim. 0 duplicates on XDP and DPDK |
| A backup upstream, whose longer AS path keeps it out of the nodes' tables, was not checked for BFD | `protected`, and a crash lost packets for 2.2 and 2.6 s | 16 ms with BFD | Fixed: every BGP peer on the interface needs BFD |
| That router was not probed | `protected`, while its link dropped every large frame, or 20% | The traffic moves | Fixed: a router whose BFD is up is probed. The traffic moves after 335 and 396 ms |
| Without probe addresses, behind a router that filters protocol 253 and answers 50 echo requests a second, 20% loss made the traffic circle | Losses for as long as the fault lasted; 0.4.0 took 240 to 420 ms | 130 to 160 ms | Fixed in two steps, below |
| Routed, behind the same router | Never `protected`, and 20% loss keeps its traffic; 0.4.0 was protected and took 1.3 s | 260 ms | Open, and a known issue. It needs echo requests that slow down to the limit |

**The backup router.** The list of routers came from the kernel's table, which says where a node sends, not who sends to it. BGP connections and BFD sessions say that.
The probes follow BFD and not the scan of TCP sockets, because a crashed router must leave the list before its silence counts as a fault, and because its packets give its MAC address.
The scan now runs every 250 ms on each side, not only while a gateway lacks BFD.

**The circling traffic.** Each new owner saw the limit's loss on its path to the router, and the faulty link's on its path to one peer, and blamed itself.

| Attempt | Result |
| --- | --- |
| The nodes share the verdict on the router | It takes 1.5 s with one owner and intact links. 2 of 5 faults came sooner, after a start or after false alarms, and circled |
| An intact path to the third node refutes the owner's fault | 9 of 10 real faults ended within 210 ms. But two nodes behind an impaired trunk see the same, and then kept the traffic |
| The router is also faulty once its path has failed for all three nodes | Chosen. With the fault right after the start: 115, 162, 180 and 1,760 ms, against 2.4 and 5.3 s without it. In the simulation, under 3 s against the whole 8 s |

## A 0.4.0 file, on a segment

| Fault of the owner's link | 0.4.0, ms | Now, ms |
| --- | --- | --- |
| Dead, in either direction or both | 36 to 37 | 42 to 71, of which 11 to 33 before the first loss |
| No carrier | 8 | 7 |
| Low MTU, or no large frame in one direction | 253, 254, 508 | 308 to 318 |
| No IPv4 | 303 to 308 | 314 to 327, and once 952 |
| 50% loss | 349 | 149 |
| 20% loss | 238, 253 | 130, 156 |
| 5% loss, of all or of large frames | 351, 364 | 359, 213 |
| Throttled to 10 Mbit/s: the longest delay | 345 to 355 | 431, 440, 586, 668 |
| Throttled to 15 and to 5 Mbit/s: the longest delay | 186, 762 | 247, 1,026 |

So a low MTU takes about 60 ms longer than before, and a throttled link's longest delay is a quarter higher, or more. The probes' own load is the likely cause: with probe addresses it was 351 ms.

## What passed

| Setup | Faults | Result |
| --- | --- | --- |
| Routed, XDP and DPDK | A machine's crash, SIGKILL | 8 to 18 ms. One crash directly after a false alarm took 299 ms, as the manual allows for a node at MED 5 |
| The same | SIGTERM; pauses of 150 ms; a cut from both peers. On XDP also repeated pauses of 30 ms, one-way and short cuts, a cut between two nodes, a switchover | No packet of an established connection lost |
| The same | Pauses of 350 ms to 1.5 s | Only the packets of the first 10 ms lost |
| The same | The time from SIGSTOP until each router's fence closed | 318 to 392 ms on XDP, 234 to 300 on DPDK, against a lease of 500 |
| Routed | Dead, lossy and low-MTU links, to one router or both; a stopped or killed BIRD; a router's crash; a blackhole route; a router's new MAC address | At most 604 ms |
| Routed, cold standbys, 0.4.0's BIRD and nftables files | A crash, link faults, a cut, pauses | 127 ms for the crash, at most 421 ms |
| Segment with an on-link pool: XDP, DPDK, `"spread"`, no filter, and 0.4.0's filter | Crashes, stops, switchovers, pauses, cuts, dead links | At most 16 ms for a crash, 58 for a dead link, and no loss in a stop or a switchover |
| Segment behind a router that answers no probe | A crash, 20% loss, no large frames | `protected` before, and at most 319 ms |

Not tested: FRR, VLANs, bonds, the tunnel's gateways, TCP clients, and the DPDK port's direct attachment.
