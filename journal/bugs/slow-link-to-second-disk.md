# A primary with a throttled link to the second working disk kept its role

**Found by** an independent tester (a model), area core. Rank 2.

**Symptom.** The primary's link to one replica carried half of the log's rate, and its own disk or the other replica's failed. New connections stopped, although a handover would have reached two disks.

**Cause.** The primary handed over only if that replica got no batch at all for 300 ms. One that advanced, but fell ever further behind, counted as reached.

**Fix.** Within those 300 ms, the replica must get either the batches that were committed at their start, or as many as have been committed since.

**Test.** Both cases of `ThrottledDiskTest.ThePrimaryHandsOverToANodeThatReachesItInTime` fail without the fix.
`slow_link_to_second_disk_blocks_connections` opened 0 of 8,000 connections before, and all of them after, also with `--replica-disk`.

**Cost.** If that replica is slow from both peers, the role can move without effect: twice in 14 s, in each of two runs. New connections wait then, as they did before.
