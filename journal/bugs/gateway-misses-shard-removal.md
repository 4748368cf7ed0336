# A fleet gateway that missed its shard's removal kept the removed group's settings

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** A shard was removed and added with another `tunnel.gateway` while its gateway could not reach etcd. It then passed no packet for the 30 s observed.
- **Cause.** The gateway restarted only if it saw a file without the shard.
- **Fix.** It also restarts if the shard's group ID differs from that of its start.
- **Test.** `FleetGatewayTest.RestartsForANewGroupOfItsShardWithoutHavingSeenTheRemoval` fails without the fix. The tester's script passes.
- **Cost.** Such a gateway restarts even if the settings are the same.

The same tester also showed it without a fault. A gateway on Linux interfaces missed a removal that the next `apply` followed at once. It never answered ARP for the new group's address,
although the shard was `protected`. That script now passes all four rounds.
