# A router's fence that does not wait for the routes

A paused node's lease ends after 500 ms, and BFD expires after at most 400. A router thus has 100 ms to close its fence, which it did by removing the node's routes, one by one.
A tester (a model) held a packet at its transmit call for 600 ms. It reached the server in 0 of 12 pauses with 4,096 prefixes, 2 of 6 with 16,384, and 6 of 6 with 32,768. A pool may have 65,536.

| Option | Result |
| --- | --- |
| The node announces one more route, and the fence also requires that one | Not built. It would be one of the table's 32,769 routes, and nothing makes BIRD remove it first. A router with the new file would also fence every node of 0.5.0 |
| A static route with `bfd` on the router, in a table of its own | Not built. It needs a line for each node, and waits for BIRD's main loop, which is then busy with the survivors' MED 5 |
| An nftables set that each BFD Up packet renews for 300 ms | Not built. It would cut off a node whose BFD is missing or slow, which today forwards without being `protected` |
| nftables closes the interface at the BFD packet that reports the expiry | Chosen. BIRD's BFD has its own thread, and the kernel sees both directions. It changes neither the nodes nor `bird.conf` |
| Refuse over 4,096 prefixes | Not needed for Linux routers. It would take working pools away, and the limit of another router is unknown |

With 32,768 prefixes and the same nodes, at a load average of 60 to 120 on 32 CPUs, the old `fence.nft` passed 3 of 4 held packets, and the new one 0 of 9.

The first idea was one set that any Up packet clears. But a machine that resumes can send Up before it notices its own timeout, just when its late frame leaves. So each end has a set, which only its own Up clears.
A BGP session can also return before its BFD does, so the router's OPEN clears both. Only a session that was up can close the fence.

Other routers, and Linux routers with the old file, depend on their speed. No node can fence for them: the late frame leaves a process or machine that is paused until that moment, and in copy mode it passes no `tc` hook.
So `fence.nft` now marks the router's BFD packets by their IP identification, and beside an outside router without that mark a reload refuses growth beyond 4,096 prefixes, and a larger pool is not `protected`.
A key that asserts a fast fence was the alternative, but would stay true after a router's replacement. Two marked packets in a row count, since a counter reaches any one value.

Still open: such a router can pass a late packet of a large pool, which the status now says. A router that is fast enough but has no `fence.nft` is not `protected` with one either. The IPv6 fence still waits for its one route.
That remainder is a limit of the fence, like the lack of any filter: no code on the node runs between its pause and its late frame.

## Inbound traffic

The routers also move inbound traffic route by route. One run each, at a load average of 55 to 95 on 32 CPUs:

| Prefixes | Outage after a crash | CPU time of an outside router's BIRD |
| --- | --- | --- |
| 4,096 | 0.48 s | 0.39 s |
| 8,192 | 0.82 s | 0.68 s |
| 16,384 | 1.76 s | 1.30 s |
| 32,768 | 2.57 s | 3.52 s |
| 32,768, with `lease_ms = 5000`, so without the survivors' MED 5 | 2.68 s | 1.20 s |

| Option | Result |
| --- | --- |
| No MED 5 for a large pool | The last row. The withdrawal alone takes too long |
| One route that stands for all, by a policy rule or a recursive next hop | Not built. The operator would need a table for each group, and it waits for BIRD's busy main loop |
| `fib_multipath_use_neigh` | Not built. The kernel of a killed process still answers ARP |
| Call no pool above 4,096 prefixes `protected` | Not built. Such a group could never pass a rolling restart's check |
| `fwd` in a netdev egress chain | Not built. A packet for an interface without carrier never gets there, and the file would need every device at load time |
| Chosen: `fence.nft` learns the group and its attracting nodes from the probes, and redirects by `dup` and `drop` in the forward hook | 354 ms with 32,768 prefixes, at a load average of 200 |

Only large pools tag their probes, so nothing is redirected for the others or for nodes of 0.5.0. An untagged probe also keeps a node's traffic, or a machine that has moved to a small shard would lose it to its former group.
The first version had the index in the ID's low bits, and redirected nothing: nftables 1.0.6 copies a raw payload into the mark without converting its byte order. The index is now in both outer bytes.
All redirected packets go to one survivor, which has two thirds of the inbound traffic until the routes have moved.
