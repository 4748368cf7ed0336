# K140: a stopping primary retries a stalled successor without end

**Found by** an independent tester (a model), area `core`.

**Symptom.** With cold standbys, one replica's `replay` thread was stalled, and the primary got SIGTERM. After 3 s all traffic stopped. The primary never exited, and the healthy replica was never elected.

**Cause.** The primary chose the same target after each timeout. In the one step between two attempts it had no successor, so it drained its workers, which never receive again.

**Fix.** The target with fewer timeouts comes first, and the next attempt starts in the step in which the last one ends.

**Test.** `SuccessorTest.AStoppingPrimaryServesUntilItHasPassedOverAStalledColdReplica`.

**Cost.** None. That stop takes 3 s, during which the primary serves.
