# K68: an MTU-limited traffic link kept its traffic

## Who found it

Two independent testers (models), in the areas of the tunnel and of Linux interfaces.

## How it showed

With MTU 1,400 on one link, no full-size packet passed that node for the whole run, on the tunnel, on a segment and routed. The node was `healthy` and the group `protected`.

## Cause

Every probe was small: the tunnel's had 40 bytes, a segment heartbeat 70, and the routed attachment had only BFD. And a port could only say "works" or "withdraw".

## Fix

`PathMonitor` judges all three ports. Every fourth probe and its answer have the full size, which also tells an MTU limit from loss.

The result is an impairment, not a fault: the node is degraded, the group is not protected, and the primary hands over to an unimpaired replica, a cold one too.
Withdrawing was rejected, since a fault of the gateway's or a router's own link would withdraw all three.

- Tunnel: the data sockets set DF, since the kernel would fragment a lone probe but refuses a train. Both ends fall back to 576 bytes, so frames pass even if every node is affected.
- Segment: the nodes probe each other. A node blames its port only if both peers fail; with one witness, the healthy node could be the first to yield.
- Routed: ICMP echo. A packet addressed to the node itself, as in BFD's echo mode, would avoid the router's control plane, but by our reading of `fence.nft` the fence drops it.

## Tests

`PathMonitorTest.DetectsAnMtuLimitAndItsRepair`, and the MTU cases of `test_link_faults.py`, which fail on 9639e88. The original cases now have outages of 123 and 126 ms
(tunnel), 130 ms (segment) and 64 ms (routed).

## Cost and limits

Each path carries 100 probes a second each way, about 0.35 Mbit/s at MTU 1,500. A routed node has two more threads. A router that limits echo replies to fewer keeps the
group unprotected. Not covered: a segment with only two nodes or gateways, a bond's other members, and a router that answers no echo request.
