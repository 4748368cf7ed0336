# The rebalance moved a member onto a nearly full disk

- **Found by** an independent tester (a model), area: fixes of the fleet.
- **Symptom.** With 64 KiB free on a spare, a protected shard became `degraded` for good.
- **Cause.** A move tested only that its target could write the member's two small files.
- **Fix.** The old member's agent reports the space that its state needs, and the target's agent what it has. Otherwise the move does not start, and the target is avoided.
- **Test.** `FleetReportsTest.ATargetWithoutSpaceForTheStateGetsNoMemberAndIsAvoided`.
- **Cost.** None.
