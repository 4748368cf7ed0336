# NAT64's own limits export no event

- **Found by** an independent tester (a model), area: specifications. Script: `open-specs/nat64_limits_export_no_event`.
- **Symptom.** After a `host_quota` or `nat64_table_full` refusal, a collector gets no warning. The drop counters have both.
- **Cause.** `decide_ipv6_route` returns the refusal of `bind_host` without a notice. Only `Executor::decide` calls `report_refusal`.
- **Fix.** `bind_host` logs a rate-limited notice, with a fourth word for the limit's value. 0.5.0 ignores that word, so during an upgrade its primary could export such an event with the connection limit.
- **Test.** `Nat64.ItsOwnLimitsHaveRateLimitedEvents`, the former expected failure.
