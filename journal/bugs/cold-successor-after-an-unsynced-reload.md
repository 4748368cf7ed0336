# A cold successor passed no packet after one unsynced reload

**Found by** an independent tester (a model), area core. Rank 2.

**Symptom.** With `wait_for_disk`, cold standbys and two failed disks, one reload and then a switchover stopped all steady packets: 6,300 of 6,300 were lost.

**Cause.** The successor had that policy from an increment, which does not say [which limits it replaced](unsynced-mtu-and-timeouts.md). So every packet had to wait for the disks.

**Fix.** A replica still has the log up to an increment's cut. It now reads the limits of the policies in that log, without their rules.

**Test.** `DurabilityTest.AColdReplicaKnowsTheLimitsThatUnsyncedReloadsReplaced` fails without the fix. The tester's script loses no packet.

**Cost.** One pass over those batches' headers, for an increment with a new policy.
