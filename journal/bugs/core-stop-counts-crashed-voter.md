# A stop counted a crashed peer as the second voter

**Found by:** An independent tester (a model), in the area core.

**How it showed:** b fetched, c crashed, and the primary restarted cleanly 1 s later. It did not wait for the fetch, so the group needed `ftnat
recover`.

**Cause:** The fix of [k64](k64-stop-ends-wait-for-fetch.md) let every peer be silent for 5 s, voters too.

**Fix:** A silent voter counts only if it is the primary that this node follows.

**Test:** `HistoryTest.AStopWaitsForAFetchAlthoughTheThirdNodeHasOnlyJustCrashed`.

**Cost:** None.
