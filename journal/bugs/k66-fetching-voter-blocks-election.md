# A fetching node blocked the election

**Found by:** An independent tester (a model), in the area leads.

**How it showed:** A deposed primary had logged a reload, and so had to fetch. When the winner was cut off too, the other two reached each
other and served nothing.

**Cause:** The fetching node voted by its whole discarded log, including the batches that the winner had told it to truncate. It could
neither win nor vote.

**Fix:** It votes by the position at which it was told to truncate, as a node that can undo its tail does.

**Test:** `RejoinTest.AFetchingNodeDoesNotVoteByTheBatchesThatItHasLost`. The script that first showed it no longer gets its node to fetch,
so it gives no verdict.

**Cost:** None.

**Rerun:** The tester's script no longer caused a fetch. A copy that pauses the load, and blocks the primary's TCP before the reload and its
heartbeats 80 ms later, does at 99a5114, and 10,763 of 10,763 packets then pass. Since one lost reload can be undone, that copy causes no fetch
either, and 10,832 of 10,832 pass.
