# A loading node was waited for too long, or not long enough

**Found by:** An independent tester (a model), who read the fix of k50 to k57.

**How it showed:** A node that hung while loading kept two cleanly stopped ones down. And with a sync of 1.3 s, a waiting recovery left a
node out just before it joined, and lost 10,125 connections.

**Cause:** A start waited for a loading node even if a witness and the fence confirmed it. The notices ended before `clean-stop` was
removed, which syncs.

**Fix:** Such a start no longer waits. The notices cover all disk access of the start, and a recovery refuses if a loading node falls
silent.

**Test:** `HistoryTest.ANodeThatHangsWhileItLoadsDoesNotKeepTwoWitnessesDown`. The slow disk has only the tester's script.

**Cost:** None.
