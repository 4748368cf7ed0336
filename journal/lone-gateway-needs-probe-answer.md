# One of two gateways that starts alone needs an answer to an ARP probe (open)

**Found by** an independent tester (a model), area `links`. Rank 3. It is a regression of [the fix for a gateway that receives nothing](deaf-gateway-takes-addresses.md).

**Symptom.** The routers ignore ARP requests from 0.0.0.0. Both gateways crash, and the former standby starts. All traffic is lost until the routers' ARP entries expire, instead of for 0.5 s.

**Cause.** An isolated gateway sends only such probes, and only an answer or another gateway's heartbeat ends its isolation.

**Fix.** None was built. A request from the group's address would get an answer, but is what lets a gateway that receives nothing take the traffic.
The earlier fix is kept: its bug needs one fault on any network, whereas behind such routers a standby is always withdrawn, so the group is never `protected`.

**Test.** `lone_gateway_needs_probe_answer` is expected to fail.
