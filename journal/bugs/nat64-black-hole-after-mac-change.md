# After a node's or router's replacement, IPv6 flows were dead for 35 s

- **Found by** an independent tester (a model), area: network. Script: `open-network/nat64_black_hole_after_mac_change`.
- **Symptom.** With the same addresses and another MAC address, 19 to 34 of 64 IPv6 flows lost every packet of one direction, while the group was `protected`.
- **Cause.** BGP, BFD and the probes refresh only ARP, so both ends kept their IPv6 neighbour entries.
- **Fix.** A node solicits each IPv6 gateway by multicast, from each of its own addresses: when the gateway is new, and then every second. That corrects both entries.
- **Test.** `KernelRoutesTest.CorrectsTheIpv6NeighbourEntriesOfBothEnds`.
- **Cost.** Usually two solicitations a second for each inside router.
- **Not covered.** A router that sends IPv6 to the node and is no IPv6 gateway of it.
