# K65: a fetch that outlasts the log repeats without end

**Found** by an independent tester (a model), area `leads`.

**Symptom.** On a link of which the log took 43%, a restarted node began 13 fetches in 60 s. The status gave no reason.

**Cause.** Once its own log was full and the primary had evicted the next batch, the node discarded its download.

**Fix.** Only the log is reset. The download continues, and increments on top of it follow until the cut of one is in the log. An increment must have its base's epoch and
slot layout, so its source has undone nothing between the two. The status and the node's log name `log_buffer_mb`. A growing buffer was rejected, since it has no bound.
On a link so slow that no increment ends within two logs, the node still does not join, and says why.

**Test.** `SnapshotTransferTest.AFetchThatOutlastsTheLogContinuesWithIncrements`, `SnapshotTransferTest.AFetchThatFillsTheLogEndsWithAnIncrementInANewOne`,
`StateFetchTest.OneThatOutlastsTheLogSaysSoAndEnds`. The tester's script is protected after 28 s.

**Cost.** A fetch that fills the log takes one more increment, even if the primary would still have had the rest.
