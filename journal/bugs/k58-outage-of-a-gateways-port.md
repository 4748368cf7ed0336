# K58 again: an outage of the only gateway's port counted as idle time

**Found by** an independent tester (a model), area `connectors`.

**Symptom.** The gateway ran, but its port had no carrier for longer than a timeout. All 32 active flows got another translation.

**Cause.** [The clock stopped](k58-outage-of-the-traffic-path.md) only for the primary's own path fault, and the gateway still answered.

**Fix.** It also stops while no gateway that answers has a working port.

**Tests.** `OutageTest.TheGatewaysPortIsDown` and `TunnelTest.TheNetworkIsUnreachableWhileNoGatewaysPortWorks`. In the original case no flow changes.

**Cost and limits.** None.
