# A routed node dropped priority-tagged packets uncounted

- **Found by** an independent tester (a model), area: network. Script: `open-network/routed_node_drops_priority_tags`.
- **Symptom.** 0 of 20 packets with an 802.1Q tag of VLAN 0 arrived, while the group was `protected`.
- **Cause.** The steering program gave every tagged frame of a routed interface to the kernel. So tagged BGP and BFD packets also bypassed the sessions' deadline.
- **Fix.** It skips a tag that has only a priority, for IPv4, NAT64 and the sessions, on AF_XDP and DPDK.
- **Test.** `test_a_routed_node_accepts_priority_tags`.
- **Cost.** One comparison for each frame of a routed interface.
