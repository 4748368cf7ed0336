# A refused fleet file kept a gateway from starting

**Found by** an independent tester (a model), area connectors. Rank 2.

**Symptom.** `apply` of an MTU above the gateway's exited with 1, and the shard kept its MTU. At its next start the gateway exited with 2, which stopped the shard.

**Cause.** The file stays in etcd, and the gateway checked its interfaces against it.

**A first fix failed.** The gateway required no MTU while the primary reported an older file. An independent tester (a model) of it found two gaps. A gateway then started even below the MTU in force,
dropped large packets, and left the shard `protected`; that was a regression. And without a report from the primary, or without etcd, it still refused to start.

**Fix.** A fleet's gateway never requires its file's MTUs. Each node states its policy's in four reserved bytes of its report, and every gateway compares them with its interfaces. One that is below them is impaired: it
logs that, leaves the traffic to an intact gateway, and makes the status `degraded`. Its probes follow those MTUs too, instead of the file's at its start.

**Tests.** `TunnelTest.AGatewayBelowThePolicysMtuYieldsAndProtectsNothing` and `FleetGatewayTest.StartsBelowTheStoredFilesMtuWithoutAnyReport` fail without the fix. In one run each of the tester's cases, the lowered gateway
left the shard `degraded` and no packet was lost after the other's restart, and the gateway restarted with the primary's agent paused.

**Cost.** A fleet's gateway with too low an MTU no longer exits with 2. If no other gateway works it forwards what fits, which loses less than withdrawing would.

**Limit.** A member on Linux interfaces does not restart with such a file; its shard is then `degraded` and names the cause.
