# Suspicions about stops and the audit trail that showed no bug

| Suspicion of an independent tester (a model) | Result on real processes |
| --- | --- |
| A hanging disk blocks SIGTERM | With hanging syncs, a primary handed over and waited, and so did a whole group. Once the syncs returned, each node exited with 0, and all 2,147 connections resumed. A timeout would turn that into a recovery, and a thread in a hanging system call keeps its process alive anyway |
| `audit_gaps` is 1 after `audit` is turned on | It is, and rightly: the trail lacks the earlier allocations, and lookups that depend on them name that gap. The group is `protected` |
| A random fault run (seed 8106, at b039deb) had one packet of 29,429 without an exported allocation | It left 1 ms before the harness began to kill all three nodes, without `wait_for_disk`. A lookup for a packet 3 ms earlier said that its records may be lost in that recovery. So it was in the [lost tail](../docs/guarantees.md#after-a-recovery) |
