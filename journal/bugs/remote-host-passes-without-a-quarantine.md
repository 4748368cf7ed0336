# A GRE or ESP remote host passed to another subscriber at once

- **Found by** a model; it was in the README's known issues.
- **Symptom.** The remote host's late packets for one subscriber reached the next one, where a port would have rested for `port_block_quarantine`.
- **Cause.** The sweeper removed the row at its expiry, and the row is all that excludes other subscribers.
- **Fix.** The sweeper keeps the expired row for `port_block_quarantine`. That is no rule of a transaction, so it needs no format level.
- **Test.** `Portless.OneSubscriberOfAnAddressHasARemoteHostAtATime`, and the model of `MappingProperty`.
- **Cost.** A second subscriber waits 120 s longer, also after `connections --end`. The row counts in the table, the quota and the audit trail meanwhile.
- **What remains.** A row goes at once where it would keep its own subscriber's tunnel down: when that gets a static address, or when the connection [expires](expired-esp-reopens-on-removed-address.md) or is ended on an address that the subscriber must leave
  (`Portless.ExpectedFailureARemoteHostDoesNotRestIfItsSubscriberMustLeaveTheAddress`). A rest there needs a row without an inside key, and so a new format.

## The rest as a row of its own

- **Fix.** From format level 1 the sweeper inserts a `ConnectionKind::kRemoteHostRest` before it removes any expired GRE or ESP row. Its keys have ports, which no such packet has, so it is in nobody's way, and only an opening by another subscriber looks it up.
  That replaces every exception. It also ends two defects that were known from reading: a resting row kept its subscriber on a full address, and after a recovery an ended row could refuse a static address for 338 s.
- **Rejected.** Changing the row's inside key in place: no record can. A list in the policy: the connection can outlive the reload by days.
- **Test.** `Portless.ARemoteHostRestsIfItsSubscriberMustLeaveTheAddress`, `ARemoteHostRestsIfItsSubscriberGetsAStaticAddress`, `ARestingRemoteHostKeepsNoSubscriberOnAFullAddress` and `ASecondConnectionProlongsTheRest`. The first one's steps are an expected failure at level 0, which keeps the old rule.
- **Cost.** Two more records for each such connection. A removed address drains up to `port_block_quarantine` later, as with a block; a shard's removal revokes the rest. A tunnel that opens again during its rest waits for the disks, and counts twice in the quota.
- **Changed checks.** `MappingProperty`'s model and `Portless.AnAddressDrainsOnlyWithoutThem`: the audit trail ends the holding with the connection, as in 0.5.0, and the address drains after the rest.
