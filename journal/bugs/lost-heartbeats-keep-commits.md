# A replica kept acknowledging batches without any heartbeat

**Found by** an independent tester (a model), area core. Two finds of rank 1 with one cause.

| Trigger | Symptom |
| --- | --- |
| The peer links drop UDP and pass TCP. 0.3.0 has it too | No node had a lease, but the outage counted as idle time: 20 of 20 active connections expired |
| One replica's heartbeats to the primary are dropped, and the primary's link to the other has a low MTU. Since [new connections need two disks](k19-ports-on-slow-disks.md) | No new connection opened, indefinitely, and nothing deposed the primary |

**Cause.** The replica went on storing the log over TCP. Those commits advanced the group clock, and hid the fault from the other replica, while leases and synced batches travel only in heartbeats.

**Fix.** A replica stores no batch once the primary has answered no heartbeat for half a read lease, or for 2 T if that is more. Its own pauses do not count.

**Tests.** `OutageTest.OnlyTheHeartbeatsAreLost` and `DurabilityTest.APrimaryWithoutHeartbeatsFromOneReplicaAndMessagesToTheOtherIsReplaced`. The tester's scripts pass.

**Cost.** Such a replica falls behind like one that is cut off, and may have to fetch the state.
