# A NAT64 node that is renumbered while it is stopped loses IPv6 flows (open)

- **Found by** an independent tester (a model), area: the fixes of networks. Script: `renumbering_a_stopped_node_black_holes_flows`.
- **Symptom.** About a quarter of the IPv6 flows lose every outbound packet without end, while all nodes are `protected`.
- **Cause,** from reading. BIRD's sessions keep the old next hop, and the new process sees no removal of an address.
- **Fix.** None was tried. The tester suggests: end the inside sessions that are older than the process at its start.
- **Test.** `tests/known_bugs/renumbering_a_stopped_node_black_holes_flows`, an expected failure. Both routers kept the removed address, and none in its control.
