# The kernel's table and the fence

Seven cases of 0.4.0 broke one rule: a routed node forwards as its kernel's table says, and `protected` implies that the fence closes in time.

| Case | In 0.4.0 | Test |
| --- | --- | --- |
| A discard route | Ignored: 10 of 10 replies | `KernelRoutesTest.ADiscardRouteHidesAShorterPrefix` |
| `nexthop_compat_mode = 0`, with FRR | No route: 0 of 10 replies | `KernelRoutesTest.FollowsNexthopObjects`, `test_frr_needs_no_nexthop_compat_mode` |
| A deleted nexthop object | Its routes stayed in use | `KernelRoutesTest.ARouteEndsWithItsNexthopObject` |
| 100,000 routes in another table | A router's failure cost 5 to 12 s, against 0.26 s | `KernelRoutesTest.ALargeOtherTableCostsNoTime` |
| A BFD detection time of 900 ms | `protected`, with an outage of 0.7 to 0.9 s | `BfdSessionsTest`, `test_a_slow_bfd_session_is_no_protection` |
| BIRD's BFD source ports | 4 to 6 of 12 sessions below 49152 | `test_bfd_has_the_source_ports_of_rfc_5881` |
| A kill after zebra's failure | The routes stayed until FRR restarted | `test_a_node_that_is_killed_after_its_zebra_has_failed_has_no_routes` |

The four client tests fail with the program of 0.4.0, and each case's original script passes now.

## The table

The node now does what a kernel lookup that is bound to the interface does: the longest prefix and then the lowest metric decide, routes through other interfaces are skipped, and discard routes are not.
That also ended an eighth deviation: a route whose gateway had no MAC address fell through to a shorter prefix.

| Option | Result |
| --- | --- |
| Add a table filter to the dump by interface | Misses discard routes, which have no interface |
| One dump for the interface, one for each of four discard types, and one for `lo` | Not built. A blackhole nexthop object matches no type filter, and six dumps are not one state |
| One dump of the table, parsed without libnl's objects | Chosen. libnl 3.7 has no nexthop objects anyway |

A read takes 1.3 to 1.7 ms for 1,000 routes and 13 to 14 ms for 10,000, against about 5 and 70 before (three reads each, on a busy host). The cost is that the dump includes the node's own routes:
with the largest pool, 65,536 prefixes, a read takes 55 ms. Their events still cause no read.

Left as they were, and documented: routes without a gateway are skipped, since following them needs ARP for any destination that a subscriber chooses, and weights are ignored.

## BFD

The first guess was to read the timers in the XDP program, which already sees BFD. But it sees only the router's packets, and each detection time has fields of both ends. A packet socket gets both
directions, and a class without I/O computes both times. Both matter: the router's time ends a crashed machine's routes, and the node's time those of a paused process, whose daemon still sends.
Only the daemon's own packets create a session, and a received one must have its discriminator.

A router without BFD had been found by the XDP program, 2 s after its first KEEPALIVE, so a new group was `protected` for a while. The same packets now show which gateways have no session,
and the kernel's socket diagnostics whether BGP is established with one of them. That takes 10 ms (`test_a_group_whose_router_has_no_bfd_is_never_protected`).

A slow session changes no MED, like a missing one: it is usually slow on all nodes, and an impairment on all would hide real ones.

BIRD 2.0.12 takes its source port from `ip_local_port_range`. That setting is for the whole machine, so the package ships it as a file for routed nodes instead of applying it everywhere.
A node with such a port and no session says so in its status.

## A failed zebra

| Option | Result |
| --- | --- |
| Block BGP whenever zebra is stalled | Passes the case. By reasoning, with all zebras stalled the group would alternate between blocking and being needed |
| Rules that take effect when the TUN device disappears | Not built. BFD must be blocked too, and the kernel assumes that a destination is on-link when a lookup fails for a socket that is bound to an interface |
| A tc filter with the fence's deadline, which outlives the process | Not built. After a rollback, no release would renew or remove it |
| Block BGP unless no unimpaired peer could forward | Chosen. With all zebras stalled, the last node keeps forwarding |

A restarted node takes the rules of its predecessor as evidence of a zebra, so it keeps them while bgpd runs alone. A kill within the 750 ms that the detection takes is still not covered.
