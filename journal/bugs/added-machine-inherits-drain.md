# A machine that was added under a removed machine's name was drained

- **Found by** an independent tester (a model), area: operator. 0.3.0 has it too.
- **Symptom.** The new machine was `drained`, so a shard stayed `degraded` after a loss, although that machine had four free slots.
- **Cause.** A removal begins with a drain, whose key in etcd nothing deleted.
- **Fix.** `apply` deletes the drain of each machine that its file adds. The removal cannot, since the ledger may still need that machine's declaration of death.
- **Test.** `FleetStoreTest.AnAddedMachineDoesNotInheritTheDrainOfARemovedOne`.
- **Cost.** None.
