# Two shards could have one segment address

- **Found by** an independent tester (a model), area: connectors.
- **Symptom.** `fleet check` and `apply` exited with 0. The running shard then lost 53,726 of 80,360 packets, and both were `protected`.
- **Cause.** Nothing compared the groups' own addresses with each other, or with other shards' pools.
- **Fix.** A new file is refused if two shards answer ARP requests for one address on one VLAN. A stored file still opens.
- **Test.** `FleetFile.RejectsTwoShardsThatAnswerArpForOneAddress`.
- **Cost.** Gateways on separate networks with equal addresses and VLANs must be renumbered.
