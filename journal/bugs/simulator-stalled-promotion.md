# A stalled cold winner kept its role for longer than 500 ms

**Found by:** The simulator, in about 2% of the seeds of `stall_promotion`, such as 7010478 at 7c4ce01.

**How it showed:** A winner whose replay was stalled stepped down after 660 ms instead of 500.

**Cause:** Replay's progress included the count of snapshot update steps only while a thread waited for its lock. So the value jumped when any thread
began to wait for the stalled replay.

**Fix:** A step is counted only if a thread waits then, and the count is always included.

**Test:** `ReplayDriverTest.AThreadThatBeginsToWaitForTheStepIsNoProgress`. 0 of 300 seeds of that script now fail.

**Cost:** None.
