# Suspicions about stops, commands and the audit trail that showed no bug

| Suspicion of an independent tester (a model) | Result |
| --- | --- |
| A hanging disk blocks SIGTERM | On real processes with hanging syncs, a primary handed over and waited, and so did a whole group. Once the syncs returned, each node exited with 0, and all 2,147 connections resumed. A timeout would turn that into a recovery, and a thread in a hanging system call keeps its process alive anyway |
| `audit_gaps` is 1 after `audit` is turned on | It is, and rightly: the trail lacks the earlier allocations, and lookups that depend on them name that gap. The group is `protected` |
| A random fault run (seed 8106, at b039deb) had one packet of 29,429 without an exported allocation | It left 1 ms before the harness began to kill all three nodes, without `wait_for_disk`. A lookup for a packet 3 ms earlier said that its records may be lost in that recovery. So it was in the [lost tail](../../docs/concepts/guarantees.md#after-a-recovery) |
| A command answers wrongly on a node in an unusual state | `status`, `connections`, `--end`, `subscriber`, `show-config`, `reload`, `lookup`, `recover` and `switchover` each ran on a node that was cut off, paused, fetching, stopping or a replica at the primary's crash, right after changes through the primary. With hot and with cold standbys, each was right or failed within about 3 s |
| A stalled idle `operator` thread stays `protected` | No longer: [the primary hands over](k75-stalled-operator-thread.md), as the simulator shows |

Seven further random fault runs of 70 s (seeds 9101 to 9107; crashes, pauses, recoveries, full disks and collector outages) had no packet without an exported allocation, and no lookup that was certain and wrong.
