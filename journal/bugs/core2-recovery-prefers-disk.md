# A recovery preferred a crashed node's disk to an equal state in memory

**Found by:** An independent tester (a model), in the area core.

**How it showed:** The primary and one replica crashed. The old primary won the recovery from its disk, and 31,000 committed traffic counts
were lost, although the third node had them.

**Cause:** The log on disk has no counts but the same position, and the tie went to the node that wrote the last batch.

**Fix:** Among equal positions, a trusted log ranks first: one that its node kept in memory, or saved at a confirmed clean stop.

**Test:** `RejoinTest.ARecoveryPrefersAStateInMemoryToAnEqualOneFromADisk`.

**Cost:** None. A disk with more batches still wins, and then its missing counts are lost.
