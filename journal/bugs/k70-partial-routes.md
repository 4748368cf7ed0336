# K70: a routed node dropped the packets of subscribers that it had no route to

## Who found it

An independent tester (a model), in the area of Linux interfaces.

## How it showed

Each of two inside routers announced its own subscribers. With one node's link to one of them down, 8 to 13 of 64 flows were dead for the whole run. Plain restarts caused outages of up to 3.5 s.

## Cause

Any one route and any one BFD session on a side counted as a working path.

## Fix

The peers' heartbeats carry the number of addresses that have a route: of `inside_prefixes` on the inside, and of all on the outside. A node with fewer than an unsuspected,
unimpaired peer that could forward is impaired, and announces MED 25. Requiring all of `inside_prefixes` was rejected, since they often exceed what is routed. MED 30 would tie with a stopping node.

## Tests

`test_a_routed_node_with_fewer_routes_than_a_peer_has_no_traffic` fails on 9639e88. The original cut now costs 368 ms, and its 12 restarts lose none of 330,128 packets.

## Cost and limits

8 bytes in each peer heartbeat. If two faults leave no node with all routes, the one with the most has the traffic.
