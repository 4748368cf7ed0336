# NAT64 behind routers: IPv6 routes in the IPv4 sessions

## Problem

The fence (P6) rests on one fact: a node's routes end with its lease, because its kernel then gets no BFD or BGP packet.
An IPv6 route in a session of its own would outlast a paused node, and the routers would accept its stale IPv6 frames.

## Options

| Option | Cost |
| --- | --- |
| Sessions over IPv6, with the same gate | A second copy of the BFD capture, the BGP tracker, the stale-route check and the probes. Two sets of sessions can also disagree |
| IPv6 routes in the IPv4 sessions (RFC 4760) | The links keep their IPv4 addresses |

The second was chosen, and it is enforced: with NAT64, the inside's kernel gets only ICMPv6 that no router can have
forwarded, so no session over IPv6 can start. The steering then needs no copy of the prefix, which a reload may change.
The price is that a node's global address on that link answers no ping, and that turning NAT64 on needs a restart.

An inside with only IPv6 subscribers has no IPv4 gateway, and the session monitor and the prober would have had no router.
They get the IPv4 neighbour that has an IPv6 gateway's MAC address.

## The fence on a Linux router

IPv4's fence asks nftables whether any next hop of a multipath route leaves by the packet's interface. The same rule for IPv6
passed 300 of 300 packets from three next hops on Linux 7.3, and dropped 100 of 100 from a fourth link. As far as I recall the source
of older kernels, they test only the next hop that the hash selects, which would drop two thirds of the traffic. That was
not tested. The fence has one table for each node instead, which needs no multipath lookup.
