# A deterministic pool did not avoid the unknown ports

- **Found by** a model, area: recovery. Script: `open-recovery/deterministic_pool_binds_port_twice`.
- **Symptom.** A lone survivor bound 4 to 12 of its peers' 320 live ports again, on an address with 0.5% of its ports in use.
- **Cause.** `prefers_upper_half` was false for every subscriber with an assigned block, and nothing replaced it.
- **Fix.** An assigned block has halves like an address. Its ports come from the lower half until 40% are bound. With unknown ports they come from the upper half, then from a new overflow block, and last from the lower half. Overflow blocks first would also cover a subscriber that had passed 40%, but would take all new mappings out of the formula for over two hours.
- **Test.** `UnknownPorts.AnAssignedBlockUnderTwoFifthsFullBindsNoneOfThemAgain` bound 5,841 ports again before. `OverflowBlocksComeBeforeTheLowerHalfOfAnAssignedBlock` checks the order. `Deterministic.ARecoveryQuarantinesAtMostAQuarterOfAnIdleBlock` expected the lower half before an overflow block with unknown ports, which is this bug; it now has an ordinary recovery, and `AnAssignedBlockWithoutOverflowRefusesOnlyItsQuarantinedPorts` checks that no further port is refused with unknown ones.
- **Cost.** One bit of a port's entropy while the block is under 40% full. Ports that 0.5.0 has chosen are in both halves.
