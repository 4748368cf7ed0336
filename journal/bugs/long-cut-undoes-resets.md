# A node that returns from a long cut undoes later RSTs

- **Found by** an independent tester (a model), area `core`.
- **Symptom.** Subscribers reset 60 connections 1 s before a replica's cut of 2,170 s ended. 23 of them became established again.
- **Cause.** [K110's reports](k110-reset-at-stale-node.md) carried a segment's time as 32 bits of microseconds. After 36 minutes the primary took the segments from the start of the cut for later than the RSTs.
- **Fix.** A report has all 64 bits; the high half uses a field that reports left empty. An age limit at the sender would not do, since a report can also wait in the connection, and the group clock can stand still.
- **Test.** `WorkerTest.AReportFromLongBeforeAResetDoesNotUndoIt`. The tester's script takes 37 minutes, and was not run again.
- **Cost.** None.
