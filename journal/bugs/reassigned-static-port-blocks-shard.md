# A static mapping that awaits its address can block a shard's reloads

- **Found by** an independent tester (a model), area: fleet.
- **Symptom.** One `apply` moves host A's static mapping to a new address, and gives A's old port to host B. The shard first gets B's mapping and none for A, whose next packet opens a dynamic mapping.
  It then refuses this file and every later one, deny rules included, and A's forward is down. The same follows one `apply` that adds an inside prefix, an address and a mapping between them.
  Adding the address by an earlier `apply` avoids both. 0.5.0 has the bug too.
- **Cause.** `keep_replaced_mappings` skips a running mapping whose external port the file reuses, and nothing protects the inside endpoint of an awaited mapping.
- **Fix.** In a fleet, an added mapping displaces the dynamic mappings of its inside endpoint if its address arrives in the same reload, or if that reload only completes the file in force.
  The primary decides that from its own policy, so it also holds if the shard never had the incomplete settings. Nothing new is stored or sent.
- **Option not built.** Holding back B's mapping until A's has its address would let B open the dynamic mapping instead.
- **Test.** `AwaitedMappingTest.*`, and `tests/known_bugs/reassigned_static_port_blocks_shard`, now a regression test.
- **Cost.** Such a reload ends that endpoint's connections, also those from before the `apply`, for which it was refused earlier, and then takes about 3 s longer. A's forward is down until its address is granted.
