# K116: with small port blocks, one subscriber stops everyone's packets

**Found by** an independent tester (a model), area `stress`.

**Symptom.** With `port_block_size = 1`, a subscriber opened 60,000 flows, let them expire, and opened them again during the block quarantine. All
other subscribers' packets stopped for 4 to 6 s.

**Cause.** A subscriber's blocks with a free port were one sorted list. Each insertion and removal walked it, and so did each new mapping, on the
worker and in replay. After a recovery, a search also had to pass every block whose free ports were quarantined.

**Fix.** `BlockTree` is a treap of all of a subscriber's blocks, in which each node has the union of its subtree's flags: mapped, open, open outside the
recovery quarantine, and spare. So every search skips the blocks that cannot serve, those of other addresses included. The heuristic that packs
reservations compares at most 64 open blocks. A block's slot still has 32 bytes, since its port count is now the population count of its bitmap.

The flags are a function of the rows alone, so that a loaded snapshot chooses as the primary does; the state's digest checks them. In a second recovery's
quarantine, a block is therefore skipped until its next change if the first quarantine had all of its free ports. An independent tester (a model) showed that a full address then
refused mappings, so such an address now renews those blocks first (`PortBlocks.OfferThePortsOfAnEndedQuarantineAfterTheNextRecovery`).

**Rejected.** A bound on `max_ports_per_subscriber / port_block_size` would refuse files that 0.3.0 accepts. A doubly linked list loses the index order,
without which a snapshot and the log choose different ports.

**Test.** `SubscriberLimits.TheWorkForAMappingDoesNotGrowWithTheSubscribersBlocks` compares the CPU time beside 40,000 blocks and beside 1,000, with and without a recovery.

**Cost.** A block that fills, opens or empties updates its path in the tree. No memory and no format change.
