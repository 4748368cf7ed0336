# An independent test of forwards, connection records and diagnostics

A model that wrote none of this code tested port forwards, one-to-one NAT, deterministic pools, GRE and ESP, PCP, connection records and the troubleshooting commands against the manual.

## What ran

Every run had three node processes on the ring port, in a network namespace of its own, on a heavily loaded machine. Most had `lease_ms = 100`.

| Test | Runs | Checks |
| --- | --- | --- |
| Random operations beside about 200 packets a second of six protocols, with hairpins, and with PCP in 3 runs: forwards, reloads of pools, classes and static addresses, crashes, pauses, emptied disks and stops of all nodes | 19, of 60 to 150 s | The trail names the subscriber of each emitted packet, and each has a record. Each listed forward delivers. `explain` predicts the next packet. Without faults the counters are exact. No replica diverges. In 10 runs, a syslog collector has every record |
| Power losses, with the disk threads stopped for the last 250 ms | 3, of 4 losses | No port or GRE remote is bound twice, no confirmed forward is lost, and no certain lookup is wrong |
| Crashes of the primary, with the collector up or down | 6 and 6, then 5 after the fix | Every emitted connection is exported |
| A deterministic pool of 98,305 subscribers | 1 | 205 ports follow the manual's formula, and a replaced node answers for them |
| Scripted commands and packets | 9 | Their output was read against the manual |

## Finds

| Find | Cause | Status |
| --- | --- | --- |
| The records of the primary's own downtime never reached a collector that had been down, in 5 of 6 runs | The primary's list of batches ended at 2^62, which the decoder refuses. So each replica discarded the whole reply, with the cursors and refusals, and logged that only at the debug level. The unit test passed the list without encoding it | Fixed |
| `lookup --remote` gave a certain "none" if its lookback began within a gap | The gap was taken for the start of the records | Fixed |
| A client that had tried PCP before `pcp = true` got no answer afterwards, while it kept its source port | Its requests matched the ordinary connection that the first had opened, and refreshed it | Fixed: they no longer refresh it, so it is answered within 38 s |
| `subscribers` showed a one-to-one subscriber with another address, and `--external` omitted static mappings, GRE and ESP | It knew only port blocks | Fixed |
| A subscriber's capture and drops lacked the outside frames of GRE and ESP | Likewise | Fixed |
| `lookup --remote` refused `EXTERNAL` together with `--subscriber` | The option's rule for the audit trail | Fixed |
| 39 concurrent removals of used forwards took 79 s, and delayed `connections --end` by 76 s | Changes that end connections run one at a time | Open. The manual now says so |
| GRE from a subscriber to its own shared address returns to it, while `explain` says `unsolicited` | Probably both legs have one outside key. The plan does not insert the first | Open. No other subscriber gets it |
| `pool` shows a static address as `excluded`, with no subscriber | It counts port blocks | Open |

The other alarms were the checker's: its model of a command whose node crashed, holders that changed while a packet was in flight, and records lost with several emptied disks.
One is unexplained: after power losses and an emptied disk, an uncertain listing had one release, without an allocation time, that the collector lacked.

## Not tried

The HTTPS API, fleets, Linux attachments, packets of IPv6 subscribers, high rates, full disks, retention, upgrades, and the contents of IPFIX beyond its protocol numbers. No power loss dropped a page cache.
