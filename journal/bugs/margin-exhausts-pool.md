# The margin of reserved ports exhausted a pool

- **Found by** a model, area: NAT. Script: `margin_exhausts_pool`. No release has the bug.
- **Symptom.** With no fault, 430 subscribers with a quota of 128 needed 860 of an address's 1,008 blocks, and 5,632 mappings were refused as `address_exhausted`. 0.5.0 refuses none.
  The same traffic with the default quota had the same result.
- **Cause.** A mapping took a synced port of a spare block whenever the free ports of the allocated blocks were not synced. Two mappings within one sync sufficed. 260 subscribers held 756 blocks for a need of 520,
  and long-lived mappings kept the extra blocks from draining.
- **Fix.** The margin is removed, which restores the invariant of 0.5.0: a spare block gets a mapping only when the allocated ones have no free port. [The options](../reservation-margin.md#why-it-was-removed) that keep a margin
  either break it or add waits. Reservation records no longer set the trailer bit that 0.5.0 ignored.
- **Test.** `DiskWaits.MappingsWithinOneSyncCauseNoLaterRefusal`, for both quotas. Before the fix it had the script's 756 blocks and 5,632 refusals. The script now has 520 blocks and no refusal, with and without `--control`.
- **Changed tests.** The two cases of `DiskWaits` that required a margin now check the blocks instead: `SubscribersAtTheirQuotaTakeOnlyTheBlocksThatItFills` and `SlowSyncsCostBusySubscribersNoBlocks`.
  They no longer limit the waits.
- **Cost.** [Subscribers at their quota wait for the disks](subscribers-at-quota-wait-for-disks.md) as in 0.5.0. In the simulated reference load, 6 of 670,000 connections wait with syncs of 5 ms, and about 4,930 with syncs of 200 ms. None did with the margin.
