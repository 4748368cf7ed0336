# A gateway that lacked CPU time lost most packets while `protected`

**Found by** an independent tester (a model), area `connectors`. Rank 3. It was a regression of [the fix that excuses a gateway's backlog](tunnel-backlog-counts-as-delay.md).

**Symptom.** The only gateway's thread was stopped for 4 ms at a time, at 20,000 packets a second. It lost 60 to 90% of the packets, and the group was `protected` in every sample.

**Cause.** The nodes' probes no longer counted that backlog, since it says nothing about any node. Nothing else reported it.

**Fix.** The gateway reports itself (`DropMonitor`). It is impaired once three of eight periods of 100 ms have drops: at its sockets, or by the fence while its socket has a backlog.
So the group is not protected, the gateway's log names the cause, and another gateway takes the addresses. No node is impaired, and the primary stays.

**Tests.** `DropMonitorTest`, and `tests/known_bugs/run slow_gateway_is_protected`, which must pass. The group was `protected` for 100% of the fault's 6 s before, and for 21% now, since the verdict needs drops.

**Cost and limits.** Traffic that exceeds the capacity of every gateway moves between them at each end of the hold-down time, which doubles up to 16 s.
