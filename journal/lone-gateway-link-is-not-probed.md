# The only gateway's links are not probed (open)

**Found by** an independent tester (a model), area `connectors`. Rank 3. 9639e88 has it too.

**Symptom.** With an MTU of 1,400 on the switch port of the only gateway, every full-size packet is lost while the group is `protected`. Nothing could take over, so only the status is wrong.

**Cause.** A gateway probes the router only while it hears another gateway.

**Fix.** None was built. Reflected probes alone cannot tell the link's loss from the router's limits on them; elsewhere a failing path to a peer confirms it. A healthy group could then be `degraded` for good.

**Test.** `lone_gateway_link_is_not_probed` is expected to fail.
