# Seven behaviors that may be intended (three are open)

- **Found by** an independent tester (a model), area: specs. The eighth of that list [is fixed](remote-host-passes-without-a-quarantine.md).
- **Fix.** None was tried.
- **Verdicts.** Model-judged, against the manual and the requirements as the manual and the code cite them. The RFCs' full texts were not opened.

| Symptom in 0.5.0 | Cause | Verdict | Test |
| --- | --- | --- | --- |
| An IPv6 host cannot reach `exempt_destinations` | `is_valid_ipv6_remote` refuses them | Among [NAT64's deviations](../../docs/internals/nat-rules.md) | One asserts it |
| Inbound UDP does not refresh a NAT64 connection, and a non-zero suffix is refused | Unknown | The same | None |
| `remote_in_use` causes no ICMP 3/1, unlike other refusals | The translator has no error for that reason | **Open.** The manual promises RFC 6888 REQ-11's error when no mapping can be created, and a remote host is the resource here | `Portless.ExpectedFailureARemoteHostInUseCausesNoIcmpError` |
| An ICMP error that quotes all of a GRE packet with under 8 bytes of payload is `malformed` | `parse_icmp_error` demands 8 bytes of every protocol | **Open.** The quote is complete and names a connection, so RFC 5508 REQ-4 applies | `Portless.ExpectedFailureAnIcmpErrorThatQuotesAWholeShortGrePacketIsDropped` |
| On a TCP connection that a PEER opens in mid-stream, a segment 8 MiB ahead is `tcp_out_of_window` | It gets no window scale | **Open.** The manual lets a segment be about one window ahead, and the endpoints' window may be larger than the 1 MiB that ftnat assumes | `Pcp.ExpectedFailureAConnectionThatAPeerOpensInMidStreamHasTheSmallestWindow` |
| With `log_connections`, a GRE or ESP connection has two IPFIX records of its creation, but one of its end | Templates 267 and 300 both report the creation | Allowed, and in [Conformance](../../docs/conformance.md#choices-that-the-rfcs-leave-open). They are two documented events, and no logged connection has an end | `Portless.OnlyTheOpeningIsAConnectionRecord` |
| On a deterministic address without overflow, `mapping add` without a port asks for another address, although the ports below 1024 are free | The search covers only the dynamic ports | Allowed, and on the same page. An operator can name a low port. The message does not say so | None |
