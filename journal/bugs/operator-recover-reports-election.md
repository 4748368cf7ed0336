# `ftnat recover` reported an ordinary election as a recovery

**Found by:** An independent tester (a model), in the area operator.

**How it showed:** During switchovers of a healthy group, about 1 call in 400 exited with 0 and printed "Later changes may be lost".

**Cause:** Any primary that appeared after the request counted as its result.

**Fix:** The request succeeds only if a recovery was recorded in an epoch above every reachable log, or if no node had a log. Otherwise there is
"nothing to recover".

**Test:** `HistoryTest.ARequestDuringAnOrdinaryElectionReportsNoRecovery`.

**Cost:** None.
