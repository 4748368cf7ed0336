# A refused fleet file kept a gateway from starting

**Found by** an independent tester (a model), area connectors. Rank 2.

**Symptom.** `apply` of an MTU above the gateway's exited with 1, and the shard kept its MTU. At its next start the gateway exited with 2, which stopped the shard.

**Cause.** The file stays in etcd, and the gateway checked its interfaces against it.

**Fix.** While the primary reports an older file, the gateway does not require the stored file's MTUs. The shard goes on refusing them. Never requiring them was rejected:
a gateway whose interface was lowered would then drop large packets instead of leaving the traffic to the other one.

**Test.** `FleetStoreTest.AGatewayNeedsOnlyTheMtuOfAFileThatIsInForce` fails without the fix. In the tester's case the gateway now restarts.

**Limit.** With etcd down too, the gateway still refuses. A member on Linux interfaces does not restart with such a file either; its shard is then `degraded` and names the cause.

**Open: two gaps in this fix,** each seen once by an independent tester (a model) of it. While a refused file is stored, a gateway starts even below the MTU in force, and the shard stays `protected`; that is a regression.
And without a report from the primary, the gateway still refuses to start. A fix to try: the nodes compare each gateway's MTUs with those in force, and the gateway withdraws if they are lower.
