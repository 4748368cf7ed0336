# The 17th unsynced reload stopped the steady packets

**Found by** an independent tester (a model), area core, from reading [an earlier fix](unsynced-mtu-and-timeouts.md). Another, of the same area, then showed it on real processes.

**Symptom.** With `wait_for_disk` and two failed disks, a worker passed no packet after 17 reloads that changed an MTU or a timeout.

**Cause.** A policy kept the limits of only 16 predecessors. With an unknown one, every packet had to wait for the disks.

**Fix.** The oldest entries are merged into their lower and upper bounds. Each check is monotonic in those values, so the bounds hold back every packet that an entry would have.

**Tests.** `UnreleasedPolicyTest.TheOldestOfManyReloadsStillCountsAndStopsNoOtherPacket` and `TheTimeoutOfTheOldestOfManyReloadsStillCounts` fail without the fix.

**Cost.** While 15 or more such reloads are unsynced, the bounds can include synced values, so further packets may wait.
