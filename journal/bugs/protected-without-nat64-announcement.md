# A node that did not announce the NAT64 prefix was healthy

- **Found by** an independent tester (a model), area: network. Script: `open-network/protected_without_nat64_announcement`.
- **Symptom.** After about 1 in 7 starts of a DPDK node, the fence dropped its inbound IPv6 packets without end, while the group was `protected`.
- **Cause.** The TAP interface gets its carrier when ftnat starts, so duplicate address detection raced with BIRD's connection. A session that starts without a usable address has no IPv6 next hop.
- **Fix of the trigger.** The node admits no BGP or BFD while the inside has only tentative global addresses. The script still failed with that alone: BGP came up 18 ms after the DPDK port had started to pass frames, before the first deadline. So the attachment now exists first.
- **Fix of the status.** Each node sends an IPv6 probe from the NAT64 prefix through each router's fence, and is impaired after 500 ms without an answer. Reading the daemon's UPDATEs instead would have needed a TCP and BGP parser, and would miss a router's import filter. Silence counts only while that router forwards the IPv4 probes, so one that returns no packet to its sender does not end the protection.
- **Test.** `test_a_node_that_does_not_announce_the_nat64_prefix_is_not_protected`, `test_a_router_that_forwards_no_probe_impairs_no_nat64_node`, `KernelRoutesTest.AnIpv6AddressIsPendingWhileEachGlobalOneIsTentative`, `test_a_node_delays_its_sessions_while_its_ipv6_address_is_tentative`.
- **Cost.** Such a node starts to forward up to 2 s later. Each inside router forwards 50 small probes a second for each node.
- **Not covered.** A router that forwards no IPv4 probe, and a cold standby until it takes over. The node does not restart the session itself, since a router's filter would make it do so without end.
  `tests/known_bugs/unprobed_nat64_node_is_protected` shows the first (one run; its control passed).
