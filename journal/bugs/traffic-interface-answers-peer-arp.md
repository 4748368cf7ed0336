# A traffic interface attracted the peers' packets

**Found by** an independent tester (a model), area `connectors`. Rank 2.

**Symptom.** The peer interfaces had a subnet of their own in the outside segment's broadcast domain. With no fault, the group had no primary after 30 s.

**Cause.** By default Linux answers ARP for any local address on any interface. The peers learned the outside interface's MAC address, whose packets go to the workers.

**Fix.** A node or a gateway raises `arp_ignore` to 1 on both traffic interfaces at its start, and `ftnat-interfaces` sets it at each boot.

**Tests.** `XdpPortTest.TheKernelAnswersNoArpForAnotherInterfacesAddress` and `traffic_interface_answers_peer_arp --wait`.

**Cost.** The setting outlives the process.

**Still open.** An entry that a peer learned before a machine's first start lasts until its refresh fails, which takes up to a minute by Linux's defaults. So the script is expected to fail without that option.
