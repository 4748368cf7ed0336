# NAT64 deviates from two RFCs

- **Found by** an independent tester (a model), area: specs. Script: `open-specs/nat64_has_unlisted_deviations`.
- **Symptom.** With the well-known prefix and a private pool, errors come from an address that RFC 6052 forbids. Another protocol from an IPv6 host gets no ICMPv6 1/4, which RFC 6146 recommends.
- **Cause.** Errors embed the pool's first address unchecked, and the parser refuses such a packet before an error can be made.
- **Fix.** None yet. `docs/internals/nat-rules.md` lists both, and the script still fails.
- **Test.** `Nat64.ExpectedFailureAnErrorHasANonGlobalSourceAndAnotherProtocolGetsNone`.
