# NAT64 repaired a corrupted IPv4 header

- **Found by** a model, area: specs. Script: `open-specs/nat64_accepts_wrong_ip_checksum`.
- **Symptom.** An IPv4 packet with a wrong header checksum reached its IPv6 host as a valid packet. A PCP request with one was executed.
- **Cause.** Both discard the header, and neither verified it.
- **Fix.** Both verify it. The packet is `malformed`, and the request gets no response.
- **Test.** `Nat64.AWrongIpv4HeaderChecksumIsNotRepairedByTheTranslation`, `Pcp.ARequestWithAWrongIpChecksumIsNotExecuted`.
- **Cost.** A sum of five words for each inbound NAT64 packet: see [the counts](../one-admission.md#cost).
