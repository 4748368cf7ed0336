# A shard that awaited an address lost static mappings, or its default pool

- **Found by** a model, area: operator. No fault was needed.

| Script | Symptom |
| --- | --- |
| `renumbered_static_mapping_blocks_shard` | A static mapping that moved to a new address was first removed. Its host opened a dynamic connection, and from then on the shard refused every file, deny rules included |
| `reverted_file_breaks_static_mapping` | The same after a refused file had dropped the mapping's address, and the earlier file was applied again |
| `awaited_address_leaves_default_pool_empty` | A file moved or excluded the default pool's last address, and gave it a new one. Until that was granted, 476 of 500 new connections were refused |

- **Cause.** While it waited, a shard kept only the addresses that its file had dropped. The rest of the layout applied at once, which is a state that neither file describes.
- **Fix.** While a pool lacks a usable address, a static mapping lacks its own, or a revoked address is granted again, every active address keeps its pool and its exclusion. A mapping whose successor awaits its address stays.
  The primary decides that from its own policy, so an address that has begun to drain never becomes active without a grant.
- **Options not built.** Holding back the whole file would delay deny rules and the removal of forwards. Ending the host's connections would do what a group's reload does only when asked.
- **Tests.** `AwaitedPoolTest.APoolKeepsItsLastAddressAlthoughTheFileMovesOrExcludesIt`, `AwaitedPoolTest.AStaticMappingStaysUntilItsReplacementHasItsAddress` and
  `AddressPlannerTest.ARevertedFileKeepsARevokedAddressOnlyIfItIsStillActive`.
- **Cost.** In that time a new exclusion waits too, and dropped addresses do not begin to drain. A mapping without a predecessor was still refused if its host opened a connection during the wait, which [a later fix](reassigned-static-port-blocks-shard.md) ended.
