# A primary that reached only one working disk kept its role

**Found by** an independent tester (a model), area core. Rank 2. It came with the rule that [new connections need two disks](k19-ports-on-slow-disks.md).

**Symptom.** The primary's disk failed, and its link to one replica was cut. Once the reserved ports were used, 0 of 2,000 new connections opened, although both replicas had working disks and reached each other.

**Cause.** The log committed on the other replica, so there was no election, and no handover considered the disks.

**Fix.** The primary hands over to a replica if its own or that replica's disk lags, and the third node has got no batch for 300 ms although that replica reaches it.

**Test.** `UnreachableDiskTest`, which also allows only one election. The tester's script opens 2,001 connections.

**Cost.** One switchover.

**A regression,** found by an independent tester (a model), area core. With a lagging disk and a third node whose inbound MTU was low, the role moved 22 to 25 times in 8 s. A replica's flag only says that the third node's probes arrive,
and the log travels the other way. While the third node answers, its own flag is now required too, and a large policy in transit is no fault. `DurabilityTest.AFailedDiskAndAReplicaThatNoLogReachesCauseNoHandover` shows it.
