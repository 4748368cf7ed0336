# A recovery discarded the state of a node that paused for 200 ms

**Found by:** An independent tester (a model), in the area core.

**How it showed:** Only the running c had the current state. It paused as `ftnat recover` started. The command succeeded and named no absent node, and
4,037 of 4,575 connections were lost.

**Cause:** A node counted as absent after 50 ms of silence, while the command listed those that were absent before its request.

**Fix:** No node starts or votes in a recovery until a peer that it has heard has been silent for 600 ms more. If that peer was reachable at the
request, the command fails after half of that time, which withdraws the request.

**Test:** `HistoryTest.ARecoveryDoesNotLeaveOutANodeThatPausesAsItStarts`. The tester's script loses 0 of 4,592 connections.

**Cost:** A recovery right after a node's failure takes up to 600 ms longer.
