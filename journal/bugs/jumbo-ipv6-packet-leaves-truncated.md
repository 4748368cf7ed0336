# NAT64 at the largest MTU forwarded truncated packets

- **Found by** an independent tester (a model), area: connectors (`jumbo_ipv6_packet_leaves_truncated`).
- **Symptom.** With `outside_mtu` from 3,806 to 3,818 on AF_XDP, a datagram of 5,000 bytes left with 3,778, and its sender got no Packet Too Big.
- **Cause.** The port truncates a long frame and relies on the rest exceeding every MTU. Translation to IPv4 removes 20 bytes.
- **Fix.** With NAT64 on AF_XDP, both MTUs are at most 3,798. A mark on the frame would keep 3,818 for IPv4, but a buffer cannot hold the 3,838 bytes of the matching IPv6 packet behind two tags.
- **Test.** `Config.Nat64OnXdpAllowsNoMtuThatATruncatedPacketFits`. The tester's script now ends at the refused file.
- **Cost.** A group with NAT64 and an MTU from 3,799 to 3,818 must lower it by a reload before the upgrade.
