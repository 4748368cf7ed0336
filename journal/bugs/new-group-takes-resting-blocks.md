# A new group gave the previous group's blocks to other subscribers

- **Found by** a model, in the journal's list of limits; it is K16.
- **Symptom.** Once an address had no other free block, a new group gave a subscriber any block that the lost group had held, within `port_block_quarantine`.
- **Cause.** [The design](../address-release.md) knew only which blocks were held, not by whom. Refusing them all would have left most of a full pool's subscribers without service.
- **Fix.** The holdings keep their subscribers. A subscriber gets its previous address first, and an inherited block only if nobody else held a port of it. Others are refused.
- **Test.** `BlockHandover.ANewGroupGivesAnInheritedBlockOnlyToItsHolder`, which asserted the opposite before, and `EachHolderOfAFullPoolGetsItsOwnBlockAgain`.
- **Cost.** For 120 s, subscribers without a previous block share the blocks that were free, [with the holders](new-group-refuses-on-half-empty-pool.md) if those had at most a quarter of the address. One tries four addresses, so a pool with few such blocks can refuse it although one is left. With a larger `port_block_size` than before, few blocks have a single holder.
- **What remains.** Only a start with `--bootstrap` and no state reads the holdings. A node that restarts otherwise in those 120 s, and then becomes the primary, lacks them. Reading the trail at each start would add up to 5 s to every return. [A later fix](restart-forgets-previous-groups-blocks.md) covers restarts.
