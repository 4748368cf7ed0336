# The group resumed from backups although the fence had seen a newer epoch

**Found by:** The project's manual, as a documented limit.

**How it showed:** Two nodes started from backups and the third was empty. About 10,700 connections were lost, and 3,400 ports were bound
twice.

**Cause:** The fence's epoch was compared only when a witness had lost its state.

**Fix:** No clean disk is used while the fence shows an epoch that no trusted node knows. A group that starts from its disks waits 100 ms
for a fence that has not answered. If no reachable node and no fence has a trace of the later history, the start equals one after a real
clean stop, and no rule can tell them apart.

**Test:** `HistoryTest.TheFenceExposesTwoBackupsBesideAnEmptyDisk`.

**Cost:** Up to 100 ms at the start of a whole group. A cleanly stopped group that meets another group's fence with a higher epoch needs
`ftnat recover`.
