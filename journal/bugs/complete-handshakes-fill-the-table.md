# Complete handshakes with many forwards fill the table

- **Found by** a model, area: core, beside [the flood of unanswered SYNs](one-host-closes-all-inbound-connections.md).
- **Symptom.** Remote hosts open idle TCP connections to many subscribers' forwards. Outbound connections are then refused as `table_full` for `tcp_established`.
- **Cause.** A complete handshake takes the row out of the limit for unverified connections. Only each subscriber's quota bounds it, and the quotas add up to more than the table.
- **Test.** `InboundQuota.ExpectedFailureCompleteHandshakesWithManyForwardsFillTheTable`.
- **Open.** Neither option was built. A reserve of free entries leaves outbound connections only that reserve. A limit on all inbound connections needs a new count,
  and would refuse legitimate ones of a group that mostly serves forwards, so it needs a setting too.
