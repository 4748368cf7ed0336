# A handover to a distant cold standby stopped service for 3 to 8 s

**Found by:** An independent tester (a model), in the area core.

**How it showed:** With cold standbys and one node 60 ms away, a stalled worker on the primary stopped new connections for 3 s, or for 8.5 s if the primary was the distant node.

**Cause:** A target answered only with a barrier of the last 50 ms, which is less than its round trip. The primary waited 3 s for each target, and tried the distant one first.

**Fix:** That limit now includes two round trips. Of two equally healthy targets, the primary prefers one that is at least 10 ms nearer.

**Test:** `DistantSuccessorTest.AColdReplicaTakesOverFromAStalledWorker` fails without the fix, for both roles. In the tester's script the gaps are 61 and 196 ms.

**Cost:** None measured.
