# A NAT64 node with a replaced IPv6 address lost its outbound IPv6 flows

- **Found by** an independent tester (a model), area: the limits of the routed attachment (`renumbered_nat64_node_black_holes_flows`). 0.5.0 has it.
- **Symptom.** Once the routers' neighbour entries had expired, a third of the IPv6 flows lost every outbound packet, while all nodes were `protected`.
- **Cause.** BIRD keeps the next hop that it chose at a session's start, and the NAT64 probes went to the new address.
- **Fix.** When all global addresses of the newest session's start have gone and another is usable, the node withdraws and blocks its sessions for 1.5 s, as for a tentative address. BFD ends them, and the new ones get the current address. Temporary addresses do not count.
  Probing the old address instead would only report the fault, and also after the removal of an address that no session uses.
- **Test.** `test_the_routers_learn_a_nodes_new_ipv6_address`, which failed first.
- **Cost.** Replacing the address on all three nodes at once interrupts all traffic for a few seconds.
- **Still open.** The node cannot see which address BIRD uses, so it [ignores the removal of one of several](unused-ipv6-address-expiry-stops-all-traffic.md). It also misses [a change while it is stopped](renumbering-a-stopped-node-black-holes-flows.md).
