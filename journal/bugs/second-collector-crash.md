# A collector that crashed twice lost events

- **Found by** an independent tester (a model), reviewing the fix in [k93-export-at-least-once.md](k93-export-at-least-once.md).
- **Symptom.** A collector crashed with unread events, was down for 60 s, and crashed again 3 s after its start. 100 of 100 allocations never arrived.
- **Cause.** The 60 s of repetition counted from a batch's first acknowledgment, so a repeated batch settled within a second.
- **Fix.** They count from the acknowledgment on the current connection. So that a collector which closes every connection sooner does not get an ever
  longer history, a batch also settles after 10 minutes of connections in all. A connection of under a second adds nothing to that.
- **Test.** `ExportQueue.ShortConnectionsRepeatABatchUntilTheyAddUpToTenMinutes`.
- **Cost.** Such a collector gets up to 10 minutes of duplicates on each connection, not one.

## A collector that kept crashing for 10 minutes still lost events

- **Cause.** That second rule. A crash looks like a close at an age limit. A crash also marked a batch as read for all later connections.
- **Fix.** The rule is gone: a batch settles only after 60 s without a failure. After two short connections the sender replaces each in half that time, for 10 minutes, so an age limit causes no failure.
- **Tests.** `ExportQueue.ABatchStaysDueWhileTheCollectorKeepsCrashing` and `CollectorSenderTest.ABatchSettlesAlthoughTheCollectorLimitsAConnectionsAge` replace the test above.
- **Cost.** More connections to such a collector, and fewer duplicates.
- **Checked.** The first test fails if a failure leaves a batch marked as read, and the second without the age limit.
- **A regression,** which an independent tester (a model) found by reading: the age limit applied to UDP too, so errors never ended after two outages. It now applies only to TCP.
  `CollectorSenderTest.AUdpCollectorsErrorsEndWhenItReturns` fails without that, and the tester's script passes.
