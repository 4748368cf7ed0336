# An epoch number was used twice

**Found by:** The project's journal, from simulator seed 2077386.

**How it showed:** A recovery emitted packets before its first batch was on a disk. After a power loss that also restarted the fence, the next
recovery chose the same epoch. So did a new group after all disks and the fence were lost.

**Cause:** An epoch is chosen above every one that a node or the fence remembers, and none remembered these. Equal positions were then taken for equal
logs.

**Fix:** The harm is removed, but not the repetition. Each group and each recovery has a random ID, and epochs are compared only within one history
([k51](k51-foreign-disk.md), [k09](k09-two-histories-as-one-log.md)). A recovery opens no connection until two disks have its reservation
([k19](k19-ports-on-slow-disks.md)), so the first variant of the script gets no packet through in that epoch.

**Test:** `HistoryTest.AnEarlierGroupsDiskWithAHigherEpochIsDiscarded` and `HistoryTest.ARecoveryDoesNotElectAnAbandonedOne`.
`tests/known_bugs/epoch_used_twice --lost-disks` still shows the repeated number.

**Cost:** None beyond those.

**Why the number can repeat:** Three empty nodes and a new fence are in the same state whether or not a group ran before, so they cannot choose an
epoch above its last. Only the wall clock differs, and the failure model lets it jump.
