# A gateway without nodes claimed another shard's address

**Found by** an independent tester (a model), area connectors. Rank 1.

**Symptom.** After a shard was removed, or its gateway was cut off, one of its on-link addresses moved to another shard. That shard lost 45 to 67% of its inbound packets, and was `protected`.

**Cause.** A gateway kept the last pool that a node had sent, and announced it by ARP without end. A removed shard's gateway also kept its segment addresses.

**Fix.** A gateway claims only the pool addresses that a forwarding node has reported within a read lease. Once a newer file has removed its shard and no member forwards, it closes its port and waits for a new placement.

**Tests.** `test_a_gateway_without_nodes_answers_arp_for_no_pool_address` and `test_a_removed_shards_gateway_closes_its_port_until_the_shard_returns` fail without the fix. Both of the tester's cases now lose no packet.

**Cost.** After an outage of over 500 ms, ARP for the pool resumes up to 10 ms after the first node.
