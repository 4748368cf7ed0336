# A recovery elected an abandoned one

**Found by:** An independent tester (a model), in the area commit.

**How it showed:** Power failed again during a recovery, and the next one left out its winner. A third recovery elected that node's disk
over a node that had kept its memory: 1,000 connections and a reload were lost.

**Cause:** Both recoveries skipped the same 1,000 epochs, and positions were compared across them.

**Fix:** Each recovery has an ID, and records the nodes on which it found no later state. A node that one recovery compared, and that now
has another's history, joined that history later. If that or a majority does not order the two, or if the wall times contradict it, the
recovery refuses. Syncing a recovery's epoch before the vote was rejected: a failed disk would block the recovery, and a restored one would
defeat it.

**Test:** `HistoryTest.ARecoveryDoesNotElectAnAbandonedOne`.

**Cost:** A wall clock that was set back can leave two states unordered, and the operator must then choose.
