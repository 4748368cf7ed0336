# A recovery kept idle IPv6 subscribers in their table

- **Found by** a model, area: recovery. Script: `open-recovery/recovery_fills_nat64_table`.
- **Symptom.** After one power loss, 472 of 600 new subscribers were refused as `nat64_table_full`, beside 900 idle ones.
- **Cause.** A subscriber leaves the table only without blocks, and the quarantine pinned its spare block for 8,370 s.
- **Fix.** From format level 1, [the quarantine pins a block](../port-quarantine.md) only for 1.75 s.
- **Test.** `PortQuarantine.IdleIpv6SubscribersGiveWayToNewOnes`, and `ExpectedFailureAtLevelZeroIdleIpv6SubscribersKeepTheirSlots` with the same input.
  The first version passed at level 0 too, so it did not show the fix: its new subscribers left at once, and the eight free slots sufficed. They now stay for 32 arrivals.
- **Cost.** None of its own. Level 0 keeps the bug, since 0.5.0 forgets the ports of a free block.
