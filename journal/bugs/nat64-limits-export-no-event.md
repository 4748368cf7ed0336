# NAT64's own limits export no event

- **Found by** an independent tester (a model), area: specifications. **Open.** Script: `open-specs/nat64_limits_export_no_event`.
- **Symptom.** After a `host_quota` or `nat64_table_full` refusal, a collector gets no warning. The drop counters have both.
- **Cause.** `decide_ipv6_route` returns the refusal of `bind_host` without a notice. Only `Executor::decide` calls `report_refusal`.
- **Fix to try.** Append a rate-limited `NoticeRecord` there. The export also needs to know which limit was reached, since it would report the connection quota.
- **Test.** `Nat64.ExpectedFailureItsOwnLimitsHaveNoEvent`.
