# A new IPv6 subscriber's first packet waits for the disks (open)

- **Found by** a model, in the [design review](../design-review-of-0.5.0.md), area: NAT64 (K37).
- **Symptom.** 8,721 of 98,702 first packets waited for two disks.
- **Cause.** Such a subscriber has no reserved ports before its first connection, and the record that gives it a slot must be durable, or the audit trail could not name the sender.
- **Fix.** None. [Two options](../reservation-margin.md#a-new-ipv6-subscriber) were considered, and not built.
- **Test.** `SpareBlocks.ExpectedFailureANewIpv6SubscriberWaitsForTheDisks`.
