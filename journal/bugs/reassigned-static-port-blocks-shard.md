# A static mapping that awaits its address can block a shard's reloads

- **Found by** an independent tester (a model), area: fleet.
- **Symptom.** One `apply` moves host A's static mapping to a new address, and gives A's old port to host B. The shard first gets B's mapping and none for A, whose next packet opens a dynamic mapping.
  It then refuses this file and every later one, deny rules included, and A's forward is down. The same follows one `apply` that adds an inside prefix, an address and a mapping between them.
  Adding the address by an earlier `apply` avoids both. 0.5.0 has the bug too.
- **Cause.** `keep_replaced_mappings` skips a running mapping whose external port the file reuses, and nothing protects the inside endpoint of an awaited mapping.
- **Suggested fix** (untested). Hold back a new mapping that overlaps a kept one. Let the reload that completes a file displace the dynamic mappings of the awaited endpoints.
- **Test.** `tests/known_bugs/reassigned_static_port_blocks_shard`, an expected failure.
- **Open.**
