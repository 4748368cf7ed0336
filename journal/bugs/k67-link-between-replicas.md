# A broken link between the two replicas was not detected

**Found by:** An independent tester (a model), in the areas commit and core.

**How it showed:** With an MTU limit or blocked TCP between the replicas, the status was `protected`. One crash of the primary then stopped
all service.

**Cause:** Only the primary sent full packets. Between the replicas, a small heartbeat was proof enough.

**Fix:** Each replica sends the other a numbered full packet every 100 ms, on the connection that would carry the log (`PeerLinkMonitor`).
The group is degraded while one is overdue, and for a second more. Only one is in flight: without that limit, probes filled a throttled link
and stopped its commits.

**Test:** `PeerLinkTest.ALinkBetweenTheReplicasThatCannotCarryTheLogIsNoProtection`.
`HalfWorkingLinkTest.OnAReplicaCostsNothingAndIsReported` had required `protected` with an MTU limit on one replica's egress, which is this
bug; it now requires the opposite.

**Cost:** 15 kB/s in each direction between the replicas, and 16 bytes in a heartbeat.
