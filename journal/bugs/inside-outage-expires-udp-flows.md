# An outage of the inside links counted as idle time

**Found by** an independent tester (a model), area `connectors`. Rank 2.

**Symptom.** The inside switch is down for twice the UDP timeout, and a server goes on sending on a connection with a longer timeout. All 64 active UDP flows get another translation.

**Cause.** With a path fault, the group clock [ran while any node translated a packet](k58-outage-of-the-traffic-path.md). The inbound packets are not delivered, and refresh no UDP connection.

| What lets the clock run despite a path fault | Verdict |
| --- | --- |
| Nothing | With a dead `gateway`, on-link connections would never expire |
| Packets in both directions | In an outage of the outside, the subscribers' retries would fill their quotas and the table, and nothing would expire |
| Outbound requests at the primary (a prototype) | Passes the case, but steady packets send no request, and no hint while the clock stands still |
| Outbound requests or traffic counts | Chosen. Outbound packets refresh every kind of connection, so time without them is not idle time |

**A trap.** With `wait_for_disk`, a primary runs no request while its clock is stopped, which it took to mean that the disks hang. No outbound packet would then be counted, and the clock would never restart.
The clock now tells a suspension from a missing release.

**Limit.** In an outage of the outside alone, a connection whose subscriber sends nothing for a whole timeout expires, even if the remote host would have refreshed it.

**Tests.** `OneSidedOutageTest` in the simulator. It replaces a script with real processes, which passed with the fix.
