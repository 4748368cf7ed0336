# A rolling change of `datapath.steering` left an address unclaimed

**Found by** an independent tester (a model), area `connectors`. Rank 1. 9639e88 has it too.

**Symptom.** On a segment with three addresses, one replica restarted with `"primary"` instead of `"spread"`. A third of the outbound packets were then lost with no end, while the group was `protected`.

**Cause.** Each node computed all claims with its own mode. The others left an address to the restarted node, and that one left it to the primary.

**Fix.** The segment's heartbeats carry the mode and a hash of the addresses, since another order or number of those had the same effect. While a node that is heard differs in either, all use `"primary"`.

**Tests.** `XdpPortTest.ThePrimaryClaimsEveryAddressWhileTheNodesSteeringDiffers` and `ThePrimaryClaimsEveryAddressWhileTheirOrderDiffers`. The tester's script loses no packet, with or without a crash.

**Cost.** One node has all traffic until the last has restarted.
