# A GRE or ESP remote host passed to another subscriber at once

- **Found by** a model; it was in the README's known issues.
- **Symptom.** The remote host's late packets for one subscriber reached the next one, where a port would have rested for `port_block_quarantine`.
- **Cause.** The sweeper removed the row at its expiry, and the row is all that excludes other subscribers.
- **Fix.** The sweeper keeps the expired row for `port_block_quarantine`. That is no rule of a transaction, so it needs no format level.
- **Test.** `Portless.OneSubscriberOfAnAddressHasARemoteHostAtATime`, and the model of `MappingProperty`.
- **Cost.** A second subscriber waits 120 s longer, also after `connections --end`. The row counts in the table, the quota and the audit trail meanwhile.
- **What remains.** A row goes at once where it would keep its own subscriber's tunnel down: when that gets a static address, or when the connection [expires](expired-esp-reopens-on-removed-address.md) or is ended on an address that the subscriber must leave
  (`Portless.ExpectedFailureARemoteHostDoesNotRestIfItsSubscriberMustLeaveTheAddress`). A rest there needs a row without an inside key, and so a new format.
