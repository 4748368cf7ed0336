# With tens of thousands of pool prefixes, a routed node's crash cost seconds

- **Found by** an independent tester (a model), area: network. Script: `open-network/large_pool_prolongs_crash`.
- **Symptom.** With 32,768 prefixes, inbound flows stopped for 1.2 to 6 s.
- **Cause.** The router rewrites each prefix in its kernel, and until then sends a third of its packets to the dead node.
- **Fix.** With over 4,096 prefixes, the nodes' probes tell `fence.nft` which of them attract traffic. It sends the packets for any other to one of those. [The options](../fence-by-bfd.md#inbound-traffic). A pool of that size is `protected` only behind that file.
- **Test.** `test_a_large_pools_packets_avoid_a_dead_node_while_its_routes_stay`.
- **Cost.** On the router, up to three set lookups for each forwarded packet, not measured. A redirected packet is copied, and gets the DF flag.
- **Not covered.** Cold standbys, whose fence opens prefix by prefix, and a crash within 20 s of a reload that has changed the pool's lowest or highest prefix.
