# A gateway that started while its ports received nothing kept taking the traffic

**Found by** an independent tester (a model), area `connectors`. Rank 2. 9639e88 has it with a sixth of the loss.

**Symptom.** Of two gateways, the standby's two ports received nothing, and it restarted. Three quarters of all packets were lost with no end.

**Cause.** A process that has never heard a peer expects no echo, so it claimed and announced the addresses. The owner could not verify its session, and so did not answer with its own claim.

**Fix.** One of several gateways announces nothing, and sends no request from the group's address, while it hears neither another gateway nor a router. It still answers requests.

**Tests.** `XdpPortTest.AGatewayThatHasNeverReceivedAFrameDoesNotAnnounceTheAddresses`. The tester's script loses 4 packets, as its control loses 3.

**Cost and limits.** The first announcement [waits for a router's ARP reply](lone-gateway-needs-probe-answer.md) while another gateway answers the nodes. It needs a `gateway` on at least one side.
