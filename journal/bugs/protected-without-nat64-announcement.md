# A node that did not announce the NAT64 prefix was healthy

- **Found by** an independent tester (a model), area: network. Script: `open-network/protected_without_nat64_announcement`.
- **Symptom.** After about 1 in 7 starts of a DPDK node, the fence dropped its inbound IPv6 packets without end, while the group was `protected`.
- **Cause.** The TAP interface gets its carrier when ftnat starts, so duplicate address detection raced with BIRD's connection. A session that starts without a usable address has no IPv6 next hop.
- **Fix, partial.** The node admits no BGP or BFD while the inside has only tentative global addresses. The script still failed with that alone: BGP came up 18 ms after the DPDK port had started to pass frames, before the first deadline. So the attachment now exists first.
- **Test.** `KernelRoutesTest.AnIpv6AddressIsPendingWhileEachGlobalOneIsTentative`, `test_a_node_delays_its_sessions_while_its_ipv6_address_is_tentative`.
- **Cost.** Such a node starts to forward up to 2 s later.
- **Not covered.** A session that started before ftnat, or before the address was added. The node still does not notice a missing announcement, which would need an IPv6 probe through each router's fence (`test_a_node_that_does_not_announce_the_nat64_prefix_is_not_protected`, an expected failure).
