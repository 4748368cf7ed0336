# K86: clean stops and switchovers lost packets on Linux interfaces

## Who found it

Two independent testers (models), in the areas of Linux interfaces and of the connectors.

## How it showed

1. Routed: a stop lost up to 246 packets if a router's BGP update was 300 ms late.
2. Routed: rolling restarts lost up to 298 packets at the fence.
3. Segment: a switchover lost up to 239 packets for 4,000 on-link subscribers. A scan or 8,000 offline subscribers kept live neighbours unresolved for over 10 s, and
   the refresh of 15,000 caused elections.

## Cause

1. The node stopped after 200 ms, whatever its routes said.
2. It sent to a router, or attracted traffic on one side, before the other side's fence had its routes.
3. Only 512 frames could wait, and the ARP socket held about 256 replies. Silent neighbours kept all 1,024 pending requests, and up to 2,048 requests were sent under the workers' lock.

## Fix

1. A stopping node forwards for as long as it announces routes.
2. New routes have MED 40 for 100 ms, and a new router is used after 1.5 s if the route has another.
3. 2,048 frames can wait, and the socket has 4 MiB. A first request frees its slot after 50 ms, and repeats have their own budget. They leave 12 at a time.

## Tests

`test_a_node_drains_before_it_stops_and_returns_at_its_worst_metric`, `XdpPortTest.ARoutedNodePrefersItsOldRouterUntilTheFenceOfANewOneIsOpen`,
`XdpPortTest.ThousandsOfFramesWaitForTheirNeighbours` and `NeighbourTable.SilentNeighboursDoNotKeepOthersFromBeingResolved`. In one run of each original case, 3 stops, 30 restarts and
4 switchovers lost no packet, the scan and the refresh cost none, and the crash beside offline subscribers cost 434 ms.

## Cost and limits

A routed stop takes 750 ms longer. A switchover's target still starts with an empty ARP cache, so a neighbour that needs over 50 ms to answer loses its first frames.
