# A lone survivor bound ports twice

**Found by:** The project's manual, as a documented limit.

**How it showed:** A survivor that had been cut off for 5 to 34 ms bound 8 to 90 ports of the connections that it had missed.

**Cause:** Its start was no recovery, and so had no quarantine.

**Fix:** See [k56](k56-lone-start-is-no-recovery.md). The quarantine covers every port that the survivor knew to be reserved or bound. Ports
that the other two reserved and used after they had lost it are in no state that it has; only refusing every new connection for the longest
timeout would protect those.

**Test:** `HistoryTest.RunningAloneIsARecoveryUnlessTheNodeStoppedAlone`.

**Cost:** The quarantine.
