# K137: a cold replica with a stalled `fetch` thread is promoted, and forwards nothing

**Found by** an independent tester (a model), area `core`.

**Symptom.** The thread stalled while it compared an increment with the rows. After a switchover to that node, or the primary's crash, no packet left, while the status was `protected`.

**Cause.** The thread paused the workers before the comparison, but did not hold the step mutex during it. So the promotion completed with the workers paused.

**Fix.** The comparison only reads, so it is now a step of its own, before the pause. A stall within the remaining pause is found as in [K75](k75-stalled-threads.md).

**Tests.** `WorkerTest.OnlyALongPauseCountsAsAStall` fails without the detection. `SnapshotInstallerTest.RefusesAnUpdateIfAPromotionFollowsTheComparison` guards the split.
