# The only gateway's links were not probed

**Found by** an independent tester (a model), area `connectors`. Rank 3. 9639e88 has it too.

**Symptom.** With an MTU of 1,400 on the switch port of the only gateway, every full-size packet is lost while the group is `protected`. Nothing could take over, so only the status is wrong.

**Cause.** A gateway probed the router only while it heard another gateway.

**Fix.** The only gateway sends six reflected probes a second through each side's `gateway`. No peer can confirm a loss, so only what a router's rate limit cannot cause counts:
an MTU verdict, 2 s of silence after any answer, and a partial loss after 5 s without one. The verdict changes the status and the log, and withdraws nothing.

An independent tester (a model), area `links`, found that a token bucket's burst covered those 5 s, so a healthy group stayed `degraded`. A partial loss must now persist at one probe a second (`router_limit_degrades_lone_gateway`). A loss of 20% thus takes up to 30 s to find instead of 4, and its test allows that.

**Tests.** `SingleGatewayMonitorTest`, `test_the_group_is_not_protected_while_its_only_gateway_has_a_low_mtu`, and `lone_gateway_link_is_not_probed`.

**Cost and limits.** A verdict takes seconds, and outlasts an MTU limit by 20 s and a partial loss by [about 30 s](lone-gateway-status-is-late.md). A filter for the probes that is added later makes the group `degraded` until the gateway restarts.
Nothing is found behind a router that has never returned a probe, nor a partial loss that precedes the gateway's start.
