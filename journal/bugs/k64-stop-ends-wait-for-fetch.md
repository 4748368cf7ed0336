# A short silence ended a stop's wait for a fetch

**Found by:** An independent tester (a model), in the areas restart and commit.

**How it showed:** A node that was stopped while only the primary had the state exited after 100 ms without heartbeats, and the group then
needed `ftnat recover`.

**Cause:** The wait counted only peers that had answered within 50 ms, and did not resume.

**Fix:** It counts each admitted peer that has answered within 5 s.

**Test:** `RejoinTest.AShortSilenceDoesNotEndAStopsWaitForAFetch`.

**Cost:** If that peer has crashed, the stop takes up to 5 s longer.
