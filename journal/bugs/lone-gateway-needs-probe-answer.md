# One of two gateways that starts alone needed an answer to an ARP probe

**Found by** an independent tester (a model), area `links`. Rank 3. It is a regression of [the fix for a gateway that receives nothing](deaf-gateway-takes-addresses.md).

**Symptom.** The routers ignore ARP requests from 0.0.0.0. Both gateways crash, and the former standby starts. All traffic is lost until the routers' ARP entries expire, instead of for 0.5 s.

**Cause.** An isolated gateway sends only such probes, and only an answer or another gateway's heartbeat ends its isolation.

**Fix.** An announcement does harm only while another gateway serves, and the nodes know whether one does. Each report now says whether no other gateway has answered for 500 ms.
If every forwarding node says so, the gateway is not isolated. It announces the addresses and asks the routers from them.

A first version lost traffic for 0.8 s after a cut of the healthy owner's tunnel, since a gateway that received nothing had announced meanwhile. So a gateway also repeats its announcements when its withdrawal ends.
An independent tester (a model), area `links`, found a second regression: an owner whose router was silent did not count, although it served on-link hosts. Any gateway that answers now counts (`router_outage_ends_isolation`).

**Tests.** `TunnelTest.AGatewayLearnsFromForwardingNodesWhetherAnotherAnswers`, `XdpPortTest.TheOnlyGatewayThatCanForwardAnnouncesWithoutAnArpReply`, and `lone_gateway_needs_probe_answer`, whose losses after the start fell from 3.3 s to none.
`XdpPortTest.AGatewayRepeatsItsAnnouncementsWhenItsWithdrawalEnds` covers the cut, and `isolated_gateway_takes_addresses` the earlier bug too.

**Cost and limits.** A reserved byte of `NodeReport`, which 0.3.0 sends as 0 and ignores. Behind such routers a running standby is still withdrawn, so the group is not `protected`, and that standby did not take over within 5 s of the owner's crash (`standby_needs_probe_answer`, an expected failure).
