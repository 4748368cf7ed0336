# A capture that a stop cut short reported success

- **Found by** a model, area: the fixes of the commands.
- **Symptom.** `ftnat capture` exited with 0 after 1.2 of 4 s. The fix of the delayed stop had caused that.
- **Cause.** The capture took the node's stop for its normal end.
- **Fix.** It checks its client and its node after the loop.
- **Test.** `OperationsApi.ACaptureReportsThatAStopHasCutItShort`.
- **Cost.** None.
