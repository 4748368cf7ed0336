# A gap of 1,000 epochs turned a takeover into a recovery

**Found by:** An independent tester (a model), in the areas restart and review.

**How it showed:** After a stale disk or hundreds of withdrawn candidacies, a takeover cost 1.6 to 4.7 s and started a quarantine of 8,370
s.

**Cause:** The gap was the only trace of a recovery whose winner was replaced before its first batch committed.

**Fix:** The winner and its voter record the recovery's epoch. Heartbeats and `clean-stop` carry it, and an epoch is a recovery if its log
ends before that one. The gap remains only as a margin for forgotten epochs.

**Test:** `RecoveryEpochTest.ATakeoverAfterManyUnusedEpochsIsNoRecovery`.

**Cost:** 8 bytes in a heartbeat.

**Rerun:** On a busy machine one of the script's 760 pauses causes an election, which it treats as a failure of its harness. A copy judges that
election instead: after 494 pauses it went from epoch 3 to 745, with no quarantine. That is below the 1,000 epochs of the bug, so only the unit test
shows the fix.
