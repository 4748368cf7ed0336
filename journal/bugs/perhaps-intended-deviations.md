# Seven behaviors that may be intended (open)

- **Found by** an independent tester (a model), area: specs. The eighth of that list [is fixed](remote-host-passes-without-a-quarantine.md).
- **Fix.** None was tried. The first two are now among [NAT64's deviations](../../docs/internals/nat-rules.md). No verdict on the other five is recorded, and they were not run again.
- **Test.** One asserts the first. None is marked as expected to fail.

| Symptom in 0.5.0 | Cause |
| --- | --- |
| An IPv6 host cannot reach `exempt_destinations` | `is_valid_ipv6_remote` refuses them |
| Inbound UDP does not refresh a NAT64 connection, and a non-zero suffix is refused | Unknown |
| `remote_in_use` causes no ICMP 3/1, unlike other refusals | Unknown |
| An ICMP error that quotes all of a GRE packet with under 8 bytes of payload is `malformed` | A check in `src/packet/icmp_error.cpp` |
| On a TCP connection that a PEER opens in mid-stream, a segment 8 MiB ahead is `tcp_out_of_window` | It gets no window scale |
| With `log_connections`, a GRE or ESP connection has two IPFIX records of its creation, but one of its end | Templates 267 and 300 both report the creation |
| On a deterministic address without overflow, `mapping add` without a port asks for another address, although the ports below 1024 are free | Unknown |
