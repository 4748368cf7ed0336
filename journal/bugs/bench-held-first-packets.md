# The bench ended an outage while no new connection passed

**Found by** an independent reader (a model) of the [loosened checks](../loosened-checks.md).

**Symptom.** `test_tunnel.py` had failed when the gateway crashed shortly after the primary, and was changed to crash both at once.

**Cause.** From reading: first packets that wait for an election are lost if the gateway is dead when they leave, which P4 allows. The bench bins them by their send time. Its search for unplanned outages
takes single lost first packets for refusals, so they were losses outside any outage. 22 runs with delays of 20 to 500 ms did not repeat the failure; an exact input does.

**Fix.** An unplanned outage lasts while the next first packet is lost. That time counts toward the outage's limit of one second.

**Tests.** `OutageAnalysisTest.AnUnmarkedOutageRunsUntilASparseFirstPacketPasses` fails without the fix. `test_tunnel.py` has both the simultaneous and the staggered crash.

**Cost and limits.** None.
