# An outage of the inside links counts as idle time (open)

**Found by** an independent tester (a model), area `connectors`. Rank 2.

**Symptom.** The inside switch is down for twice the UDP timeout, and a server goes on sending on a connection with a longer timeout. All 64 active UDP flows get another translation.

**Cause.** With a path fault, the group clock [runs while any node translates a packet](k58-outage-of-the-traffic-path.md). The inbound packets are not delivered, and refresh no UDP connection.

**Fix.** None was tried.

**Test.** `inside_outage_expires_udp_flows` is expected to fail. It failed 2 of 2 runs, and its control passed 2 of 2.
