# An independent test of exports, data directories and the upgrade

A model that had not written this code tested it with real processes, on three CPUs of a shared 32-core host. The programs were main from e44e5356 to 8fa0400f, and 0.4.0 (2a8fb0b0).

## Method

A group had 100 long UDP flows, a static mapping, 50 short ICMP flows a second, and an IPFIX and a syslog collector over TCP. The ICMP timeout was 1 s and the block quarantine 2 s, so that blocks changed hands.
A fleet had four machines in network namespaces, two shards, etcd 3.4.23 and a syslog collector. Each case ran a list of operator actions and faults, and a checker then compared:

| Record | Expected |
| --- | --- |
| The long flows | Each keeps its external endpoint |
| Each collector, without exact duplicates | A block's allocations and releases alternate, apart from a recovery's repeats. Each emitted packet lies in a holding of its subscriber |
| `lookup`, for a sample of the emitted packets on each node | Never certain and wrong |
| `ftnat export --since` and `--holdings`, in a group | The events, and the open holdings, that the collector has |

## Finds

| Find | Cause | Result |
| --- | --- | --- |
| After a drain, the gateway refused the moved member, and the shard stayed `degraded` | 9c3a4776 put the protocol version first in the tunnel's hello, where the gateway expects the address. `TunnelTest.LearnsTheAddressOfANodeThatTheCurrentPrimaryAnswers` failed too | Fixed |
| A node joined with another installation's disk, and the collectors got all 100 allocations of that group and no release | The export read every archive | Fixed |
| A recovery from a backup of an earlier group did not end the holdings of the group in between. Found by reading | Only a group's first batch ended another group | Fixed |
| A node with a 0.4.0 directory of other `inside_prefixes` exited, although its peers' group was newer. The same held for a table that is too small | The migration refused the state before the node asked its peers. For 0.4.0, format 4 needed no migration | Fixed |
| Reordering `[[node]]` during the upgrade needed `ftnat recover` | The migration wrote an owner file without the names that a clean stop of format 4 has as hashes | Fixed |
| After a change of `audit`, a new group left 94 holdings (on to off) and 144 (off to on) without a release | The new trail or spool lacks the earlier allocations | Fixed |

Two more cases need `ftnat recover` and lose nothing, and the manual now names them: two nodes exchange only their directories during a clean stop; and one node of a stopped group has a foreign 0.4.0 directory that changed later than its peers'.

## Which archives to export

| Option | Verdict |
| --- | --- |
| Mark an archive as foreign if its `owner.json` has another key | A key can change together with the bootstrap, trails of 0.4.0 have no owner, and the backfill would have to carry the mark |
| Mark the foreign branches as settled in each cursor | Cursors only grow, and spread to the peers. Until a node on a foreign disk has joined, its peers' group is the foreign one to it, so this could discard the group's own due events |
| Ignore an archive that served at the same time as one of the nodes' groups, decided again at each listing | Chosen. A wrong decision deletes no audit record |

A foreign group that ran only while these nodes were stopped passes for one of theirs: its events are exported, with releases.
A previous group counts as foreign if the clocks went back across the bootstrap by more than the stop lasted. `ftnat export --directory` still reads its archive.

## The change of `audit`

Joining the two directories is not enough: the spool is deleted once it is exported, and its baseline drops the release of an allocation that it never had.
The holdings in force must be carried over at the change. A baseline would do that for the spool, but in `audit/` it replaces all earlier files.

So both directories are one trail for the export (`FormerTrail`), and retention folds that joined trail when it writes a baseline anyway. The spool stays until then. Joining had one trap: once the spool's
archive expires, `audit/` alone shows the old group ending earlier, at a position that no cursor has. A group therefore ends only if no later end of it was exported. Tests: `ExportFromTrail/AuditChange.*`.

## What passed

| Area | Cases |
| --- | --- |
| Upgrade of a group | After a clean stop, a crash of one node and a crash of all; with due events, with `audit = false`, with cold standbys and seven unsorted inside prefixes; with a new key, copied directories, a stale backup, an interrupted first start, or a bootstrap |
| Upgrade of a fleet | After a clean stop and a crash, with due events, with a drained machine, and followed by a shard's removal and the reuse of its address |
| Moved directories | One node at a time, under load and idle; all three, with `ftnat recover`; in a fleet |
| Replaced machines | All three in turn during a collector outage; one with a new address |
| New groups | Two in a row during a collector outage; with `audit = false` |
| Recoveries | From backups of `state/`, twice without one node, and a run on one machine with its return |
| Removed shards | With a member down, with the primary's machine killed 0.3, 1.5 and 3 s into the removal, and added again |
| `fleet status` | Three etcd members whose leader was killed, paused or moved four times. With dead agents, none of about 1,700 calls said `protected` later than 3.1 s. With live agents, all 528 did. The longest call took 4.9 s |

No lookup was certain and wrong. The collectors lacked events only where all three nodes had lost the records, or where 0.4.0 had run the recovery.

Six fleets at once on the three CPUs, at a host load of 150, passed no packets for seconds and missed the drains' timeouts. The same cases passed two at a time.
