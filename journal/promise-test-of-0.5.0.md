# The promise test of 0.5.0

A model that wrote none of the code tested commit 3a25bb05 against [P1 to P6](../docs/concepts/guarantees.md) and the manual, with a checker of its own, which is not in the repository.
In 16 runs with 400 faults, 7.3M connections and 33M emitted packets, it found no violation. It found [three defects](#finds) on earlier commits, of which one is open.

## Method

Each node was a real process with two workers, a network namespace, and an ext4 file system on a loop device. A crash was SIGKILL and a shutdown of that file system without a flush, so it lost every unsynced write.
A power loss did that to all three. The runs shared four CPUs of a machine with a load average of 70 to 170, so their times are no performance figures.

| Part | Contents |
| --- | --- |
| Policy | Five pools, one deterministic; full-cone and filtered classes of both families; a static address; up to 13 rules, by address, port and class |
| Clients | 2,500 packets a second, each with a serial number: TCP, UDP, ICMP, GRE, ESP, SCTP, NAT64, hairpins, PCP's MAP and PEER, and unknown remote hosts. 30% went to a random node, whatever the steering |
| Flood, in five runs | 40,000 to 300,000 further connections a second were offered around each fault, with a checker for P2 to P4. The nodes refused some as `overload` in all five |
| Operator | Through the HTTPS API of random nodes, during the faults: 216 reloads that moved subscribers between classes and changed a rule, 368 added and 106 removed forwards, and 313 ended connections. The fleet had only `apply` |
| Single faults | A crash with a kept, empty, old or damaged disk; a pause; a cut in one or both directions; a cut and then a crash; a pause and then a cut; lossy links; a stalled thread; a restart; a switchover |
| Several faults | A power loss, also with one damaged log; a stop of all nodes; a cut of all links; a pause of both replicas; a crash while another node is stopped |

## Results

| Promise | Check | Result |
| --- | --- | --- |
| P1 | No new connection leaves a node that is cut off, or a group whose replicas are paused | None in 79 such periods |
| P2 | A flow keeps its external endpoint and gets no RST or ICMP error. After each fault, an inbound packet reaches every new flow, forward and PCP mapping, and a sample of the older ones | 2.3M probed; none missing outside a lost tail |
| P2, verdicts | No packet passes a deny rule, the filtering, a removed mapping or an ended connection. At the end of a run, every allowed connection opens | None of 41,368 inbound packets passed, and no denied outbound one. All 17,683 opened |
| P3 | No external endpoint, or GRE or ESP remote host, has two live inside endpoints, also across 50 power losses | None |
| P4 | No serial number appears twice. Each packet has the right endpoints and checksums | None wrong |
| P5 | The longest time without an emitted packet, around a single fault | 195 ms for established connections and 201 ms for new ones, in the run that followed only the steering. In all runs 252 and 256 ms, or 854 ms for new ones during a flood |
| P6 | A node emits nothing from 550 ms after its cut, or after a pause that ends in a cut | None in 58 such periods. The two DPDK runs had no fence |
| The lost tail | The flows that a power loss breaks, not counting the flood's | 38 in 34 power losses, at most 55 ms old with syncs delayed by up to 60 ms. None, the flood's included, in 16 with `wait_for_disk`. No PCP mapping or forward was lost |
| Pools | A new mapping is in its class's pool, and follows the deterministic formula | All |
| `lookup` | It names the subscriber | All 3,498. The 62 uncertain ones had the right best answer |
| Connection records | `lookup --remote` lists the connection | 878 of 900. The others were uncertain, in runs that had emptied or rolled back two disks or more |
| Syslog | The collector has each flow's block and record, except just before a power loss | All 257,497 and 170,658 |

| Run | Faults | Connections |
| --- | --- | --- |
| Default settings | 41 | 19,000 |
| Default settings, single faults, and no packet sent to a random node | 57 | 26,000 |
| `steering = "spread"` | 47 | 21,000 |
| A flood, with `port_block_quarantine = 0`; a flood with `"spread"` | 23; 21 | 1.9M; 3.2M |
| Power losses with slow syncs; the same with `wait_for_disk` | 14; 23 | 13,000; 11,000 |
| Both again with a flood, so that the disks had [packed units](packed-log.md). Ten logs were flipped, zeroed or truncated inside one | 12; 14 | 1.1M; 0.6M |
| DPDK on af_packet devices, without NAT64; the same with a flood | 33; 10 | 14,000; 352,000 |
| Rolling upgrades to `ftnat-next`, a rollback and `finalize`, with crashes among mixed releases | 15 | 13,000 |
| Cold standbys; `output_commit = "all"`; `replay = "execute"` | 15; 30; 28 | 11,000; 13,000; 13,000 |
| A fleet of five machines: lost, paused, cut and drained machines, an emptied etcd and a gateway's crash | 17 | 10,000 |

The harness ran `ftnat recover` if a recovery took over 4 s, which happened 11 times. Each time the automatic recovery was in its backoff, about to start, or running.

These directed cases passed too:

- 200,000 flows of 0.4.0 survived the migration after a clean stop and after a power loss, and then a power loss and a crash.
- 9,000 packets followed the longest of random nested class prefixes, of both families, after a takeover.
- The shipped `frr.conf` and `frr-nat64.conf` ran in real VRFs, on one node under QEMU. The NAT64 route ended with a pause, a kill and a stop. Downloads worked again after each, after FRR's restart, and after the link was set down and up.
- On an earlier commit, PCP mappings of 120 s admitted remote hosts for 126 s, through crashes, a stop of all nodes and a power loss.

## The checker can fail

| Control | What it reported |
| --- | --- |
| The [mutant](../tests/mutants/README.md) `commit_without_ack` | P1 |
| `renew_lease_without_peer` | P6. It first passed, since only one node was cut at a time, so the cut of all links was added |
| `recover_without_quarantine` | P3 |
| `release_before_sync`, with `wait_for_disk` | P2: changed, refused and missing flows; missing exports |
| `use_unsynced_port` | P2: moved and missing PCP mappings |
| All disks emptied in a power loss | P2, lookups and exports |
| One frame given to the checker twice, and the deny rules removed | P4 and the verdicts |

## Finds

| Find | Cause | State |
| --- | --- | --- |
| If an election interrupted `connections` with `end`, the API replied with `"count": 0`. The body had `items` twice, the second one empty, so a JSON parser saw no ended connection | The count was that of the last attempt | Fixed in d484d9a0, and checked again |
| A replica that had started with an empty disk answered `counters` with partial totals while it replayed: 0, 37, 155 and so on, of 8,052 | No replica waited for a read barrier | Fixed in 388de2e0 for the API and the command, and checked again with a forwarded request |
| If all three nodes get SIGTERM while a forward is being removed, the primary can take 20 to 25 s to exit. Beside running commands, 3 of 40 directed stops took over 6 s, against 0 of 36 without. So did 1 of the 12 stops above. No connection is lost | In one stack the exit waits for the removal, whose timeout is 20 s. In another the node had not left the group yet, which is untraced | [Open](../docs/known-issues.md) |

The other alarms were the checker's. It expected a PCP renewal outside the subscriber's pool, sent its last probes to cold standbys, and probed a removed forward's port after another forward had taken it.
It also expected the export of a block whose first use was in a lost tail, and records that had been only on two emptied disks. The manual excludes both.

## Not tried

- The stated load, so P5 is shown only for a light one. A gap is the silence of all flows together, and not of one flow.
- Separate machines, NICs, AF_XDP with three nodes, and routers with three nodes.
- Fragments, ICMP errors from the network, the hosts' RSTs, and the expiry of any flow but the flood's.
- Full or failing disks, clock jumps, IPFIX, and retention.
- Traffic counters were compared, but not judged. They ended between 2,556 below and 1,061 above the clients' count, the latter with `"all"`.
