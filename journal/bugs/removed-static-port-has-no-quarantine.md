# A removed static mapping's port went to another subscriber within seconds

**Found by** an independent tester (a model), area `core`. Rank 3. Fixed.

**Symptom.** A static mapping's connection was ended, and a reload removed the mapping. Another subscriber, which filled the address, emitted from its port after 6 to 7 s, with `port_block_quarantine` at 120 s.

**Cause.** `PortPool::install_policy` freed the mapping's block at once. That block has no owner, and so had no quarantine.

**Invariant.** No port passes to another subscriber's dynamic mapping within `port_block_quarantine` of its last use.

| Option | Verdict |
| --- | --- |
| Give the block to the mapping's subscriber, as an unused one | Rejected. One block can have the static ports of several subscribers, or keep some. It would also be an allocation in the audit trail that never happened |
| Let only the primary avoid the block | Rejected. A takeover or a restart forgets it, and replay chooses a block by itself |
| List the block in the policy, with its end, and log another policy then | Chosen. The pool already derives its reserved blocks from the policy, so snapshots, replay and undo need nothing new, and a policy of an earlier version has no list. The second policy batch is the one that retires drained addresses |

- The end is 2 s later than the setting, since the policy is derived before the mapping's connections are ended.
- A removed address drains only after its quarantine, or a fleet would give the port to another shard at once. An address that another shard already has gets none.
- A reload can still give the port to another static mapping at once. That is how a port forward moves to another host, and the operator has asked for it.

**Results.** On one address with two blocks and a quarantine of 15 s, another subscriber got the block 2.4 s after the reload began. With the fix it got it, but only after more than 15 s: undisturbed, and through a crash,
a takeover with an undo, a cold takeover, a clean restart, a recovery from disk, and on data of 0.4.0.

**Tests.** `ARemovedStaticMappingsPortIsQuarantined`, `AnAddressDrainsAfterItsStaticMappingsQuarantineUnlessAnotherShardHasIt`.
