# A gateway could have a slot's port

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** After one machine's loss the replacement exited with 2, and neither survivor accepted its new file.
- **Cause.** The checks of a group's nodes ran only on a member's file, not for each slot that a shard may get.
- **Fix.** `fleet check` compares each gateway with each slot, and checks each shard's interfaces on each machine.
- **Test.** `FleetFile.RejectsAShardThatCouldNotRunInEverySlot`.
- **Cost.** None.
