# K84: routed, the first packets from an added prefix are lost

**Found by** an independent tester (a model), area `connectors`, after [the first fix](k84-routed-pool-change.md).

**Symptom.** Four reloads that added a prefix lost 92, 20, 13 and 10 first packets at the routers' filter.

**Cause.** The primary gave new subscribers the added addresses at once, and the nodes announced them up to 310 ms later.

**Fix.** With the routed attachment, the primary prefers the earlier addresses for one second after such a reload, and idle subscribers' reservations wait that long.
The choice of an address is a logged input, so replay is not affected. An added address is still used at once if the earlier ones are full, and after a takeover within that second.

**Tests.** `AddedAddresses.AreUsedOnlyAfterTheirDeferral` and `AreUsedAtOnceIfTheOthersAreFull` cover the pool. The tester's script covers the whole path, and lost no packet in four reloads.

**Cost.** None.
