# The nodes' ARP probes keep a rebooted router from getting its address (open)

**Found by** an independent tester (a model), area `connectors`. Rank 2.

**Symptom.** A router with systemd-networkd and `DuplicateAddressDetection=ipv4` logs "an address conflict was detected" at its start. It has no address 25 s later, and half of the packets of two-way flows are lost.

**Cause.** Each node without a claim probes `gateway` once a second with the sender address 0.0.0.0. A host that is itself probing for that address (RFC 5227) takes such a packet for a conflict.

**Fix.** None was tried.

**Test.** `arp_probes_block_router_address` is expected to fail. It failed 3 of 3 runs, and its control passed 3 of 3.
