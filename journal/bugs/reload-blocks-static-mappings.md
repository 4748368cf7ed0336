# With fewer than two disks, any reload stopped every static mapping

**Found by** an independent tester (a model), area `core`. 0.3.0 does not have it.

**Symptom.** With two failed disks, a reload changed one timeout. None of 20 inbound connections of a mapping from the bootstrap then opened.

**Cause.** A static mapping's new connections waited until the current policy was on two disks, not the one that had added the mapping.

**Fix.** A policy inherits each unchanged mapping's batch from its predecessor. That is derived in memory, so no format changes.

**Test.** `PortReservations.AStaticMappingWaitsOnlyForTheReloadThatAddedIt`.

**Cost and limits.** A policy that changes the mappings looks each one up once. After a recovery, and on a node that has loaded or fetched a snapshot with the unsynced policy, all mappings wait for that policy.
