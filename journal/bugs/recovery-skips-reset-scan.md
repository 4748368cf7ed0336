# A recovery demotes no RST (open)

- **Found by** an independent tester (a model), area: the promises. Script: `recovery_skips_reset_scan`, which is not in the repository.
- **Symptom.** With `wait_for_disk`, all three nodes are killed before a replica reports its challenge ACKs. 200 of 200 connections with a stray RST end, with ample room.
- **Cause,** from reading. Every process is new, so none knows of a failure.
- **Fix.** None was tried. The tester suggests: the first primary of a recovery demotes and pins the RSTs of the last 12 s.
- **Test.** `StaleRowTest.ExpectedFailureARecoveryDemotesNoReset`.
