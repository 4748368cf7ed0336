# A node whose IPv4 routes one router lacks stays protected (open)

- **Found by** an independent tester (a model), area: the limits of the routed attachment. Script: `protected_behind_closed_ipv4_fence`.
- **Symptom.** With a wrong BGP filter toward one router, 8% to 25% of all flows lose every packet of one direction. 0.5.0 has it too.
- **Cause,** from reading. The IPv4 probes have the node's own address, and pass `fence.nft` before its check of the route.
- **Fix.** None was tried. The tester suggests: send a probe from an announced prefix through the fence, as NAT64 does.
- **Test.** `tests/known_bugs/protected_behind_closed_ipv4_fence`, an expected failure. It lost 442 of 3,536 datagrams, and its control none.
