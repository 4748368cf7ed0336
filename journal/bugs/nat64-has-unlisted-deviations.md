# NAT64 deviates from two RFCs

- **Found by** an independent tester (a model), area: specs. Script: `open-specs/nat64_has_unlisted_deviations`.
- **Symptom.** With the well-known prefix and a private pool, errors come from an address that RFC 6052 forbids. Another protocol from an IPv6 host gets no ICMPv6 1/4, which RFC 6146 recommends.
- **Cause.** Errors embed the pool's first address unchecked, and the parser refuses such a packet before an error can be made.
- **Fix.** If the prefix may not embed the pool's first address, an error has the packet's destination as its source, which always has a global address. Refusing the configuration would have broken a released one. The parser leaves enough of another protocol's packet for the error.
- **Test.** `Nat64.AnErrorHasNoPrivateSourceUnderTheWellKnownPrefix` and `AnotherProtocolGetsPortUnreachable`, the former expected failure.
- **Cost.** With a private pool, traceroute shows the destination for the NAT's hop.
