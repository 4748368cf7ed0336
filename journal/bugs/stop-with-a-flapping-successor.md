# A stop did not end while its successors kept changing their fitness

**Found by** an independent tester (a model), area core, from reading.

**Symptom.** In the simulator, a stopping primary still ran after 11 s. Its cold replicas never answered a handover, and each lost its carrier for a moment every 2 s.

**Cause.** A target was excluded only after its preparation had timed out. An attempt that was abandoned earlier started again with a new timeout.

**Fix.** No handover starts later than 6 s after the stop's request, or after the end of its wait for a fetch.

**Test.** `SuccessorTest.AStopEndsAlthoughEachAttemptIsAbandonedBeforeItsTimeout` fails without the fix.

**Cost.** After that time the node stops without a handover, as it does after two timeouts.
