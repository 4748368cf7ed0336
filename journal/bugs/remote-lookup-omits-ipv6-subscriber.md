# `lookup --remote` took an IPv6 subscriber for one host

- **Found by** an independent tester (a model), area: audit. Script: `open-audit/remote_lookup_omits_ipv6_subscriber`.
- **Symptom.** With another address of the subscriber's /56, the command exited with 1.
- **Cause.** The query had its own parser and comparison for a subscriber.
- **Fix.** It uses `SubscriberName`, as the trail does.
- **Test.** `ConnectionRecords.AnIpv6AddressSelectsItsWholeSubscriber`.
- **Cost.** An address no longer selects a single host.
