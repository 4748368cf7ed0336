# An expired ESP connection opened again on a removed address

- **Found by** a model, area: NAT. Script: `expired_esp_reopens_on_removed_address`.
- **Symptom.** A reload removed an address within `port_block_quarantine` of a tunnel's expiry. The next tunnel to that host had its IKE on the new address and its ESP on the removed one, which never drained.
- **Cause.** The expired row [stays for the quarantine](remote-host-passes-without-a-quarantine.md), and opens again with its old address. Only a terminated row was removed early from an address that its subscriber must leave.
- **Fix.** No row stays for `port_block_quarantine` on such an address. That is a decision of the sweeper, so it needs no format level.
- **Test.** `Portless.AnExpiredConnectionDoesNotReopenOnARemovedAddress`, which failed before the fix.
- **Cost.** If the subscriber moves to another pool while the address stays in use, the remote host has no quarantine there, as in 0.5.0.
- **What remains.** A recovery's quarantine still keeps an expired row, since the lost tail may have refreshed it. During that time it can open again on the old address.
  `Portless.ExpectedFailureAtLevelZeroARecoveryLetsAnExpiredConnectionReopenOnARemovedAddress` shows that at level 0. At level 1 the same input got the new address.
