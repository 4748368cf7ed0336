# `--end --limit` succeeded before a disk had the change

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** After the primary's crash during the command and a power loss, all 10 connections passed again.
- **Cause.** The repeated request had the limit 0, so it scanned and confirmed nothing.
- **Fix.** Every termination request waits for a confirmation.
- **Test.** `OperationsOperatorStall.ATerminationWithLimitZeroNeedsAConfirmation`.
- **Cost.** None.
- **Checked.** The test fails with b039deb's program. At 9aa123f the tester's script gets exit code 1, `in force, but not durable`.
