# Without reflected probes, a standby gateway's IPv4 fault took the traffic

**Found by** an independent tester (a model), area `links`. It is the rest of [that bug](standby-gateway-fault-takes-traffic.md), and so a regression from 9639e88.

**Symptom.** The router drops packets whose source equals their destination. A standby that lost 15% of the IPv4 packets that it sent got all traffic. So did one of two nodes whose third was down, behind any router.

**Cause.** No third host then receives IPv4 from either end. The sender's fault and the receiver's look the same, and [the receiver took the blame](k68-one-of-two-gateways.md) because the sender's ARP probes passed.

**Fix.** That rule compares like with like. With a single peer it counts only copies of the probes that are not IPv4, which a node sends while the path fails and its ARP probes pass.
Two gateways with an impaired path between them are no protection, whoever is blamed, and both log it. Two nodes whose third is silent use reflected probes, as gateways do.

**Tests.** `tests/known_bugs/run gateway_fault_without_reflection`, which must pass. With two nodes and a loss of 15% of the IPv4 packets that the standby or the owner sends, the loss had no end before, and now lasts 0 and 0.4 s.

**Still open.** Behind such a router, an owner whose own port loses IPv4 alone keeps the traffic, as in 9639e88, while the group is not protected. Before this fix a loss of its incoming packets moved it.
So does an owner with any fault if the router also limits ARP. A port that loses all IPv4 looks like a filter for the probes, and can be `protected`. `owner_fault_without_reflection` is expected to fail.

No rule on these probes can move the traffic for the owner's fault and keep it for the standby's, and a standby's fault that interrupts a working owner is the worse of the two.
ICMP echo requests to the router could tell them apart. They were not built: routers [drop those at random](random-echo-loss-impairs-all-nodes.md), which would blame a working owner again.
