# A new group refused subscribers on a half-empty pool

- **Found by** a model, area: fixes of the core. Script: `new_group_refuses_on_half_empty_pool`. No release has the bug.
- **Symptom.** After a new group had replaced one with 520 of 1,008 blocks in use, 100 of 100 other subscribers were refused for `port_block_quarantine`.
- **Cause.** [An inherited block goes only to its holder](new-group-takes-resting-blocks.md), but was the holder's last resort. So the holders used up all other blocks, and their own stayed idle.
- **Fix.** If over a quarter of an address is inherited, a holder takes its own block first, also as a spare block. Below that it still avoids the ports of its lost connections, as in 0.5.0, and other subscribers keep half of the address.
- **Test.** `BlockHandover.ReturningHoldersLeaveOthersHalfOfTheAddressOrAllOtherBlocks`.
- **Cost.** On such an address, a holder's new mapping can get the port of one of its own lost connections at once. A block that its holder has taken counts twice for the spare limit, so more first packets wait for the disks in those 120 s.
