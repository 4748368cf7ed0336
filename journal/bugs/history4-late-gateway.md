# A gateway that answered late did not expose two backups

**Found by:** An independent tester (a model), who read the fix of k50 to k57.

**How it showed:** With the gateway's link down for a second, two backups and an empty disk resumed by themselves, and 282 connections were
lost.

**Cause:** The start waited only 100 ms for the fence, and each node used only its own reading.

**Fix:** Starting nodes share the fence's epoch. On the tunnel they wait until any of them reaches a gateway.

**Test:** `CleanDiskTest.WaitsUntilAGatewayHasAnsweredAnyNode`, `HistoryTest.AFenceThatOnlyTheEmptyNodeHasReadExposesTwoBackups`.

**Cost:** A cleanly stopped group elects no primary until a gateway runs.
