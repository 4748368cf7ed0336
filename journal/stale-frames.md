# Stale and flooded frames

A frame has no arrival time, and a flooded frame looks like any other. So both decisions rest on the order of events at a queue. No option below was benchmarked.

## Stale frames

Testers got packets out seconds late in three ways: a short burst ended the worker's discarding, the worker's clock reading preceded its stall, and the gateway had no test at all.

| Option | Result |
| --- | --- |
| Timestamps from the XDP program or the NIC | Exact, but each port needs its own source, and DPDK's virtual devices have none |
| The time at which the rings were last empty counts as the arrival | One bound for the port and the hold queue. But an overloaded worker's rings are never empty, so it would drop fresh frames every 750 ms |
| A new method of the port for "the rings were empty" | `measure_backlog()` already says that on AF_XDP, the ring and the tunnel. Only DPDK's ignored its rings |
| Chosen: after 750 ms without service, discard until a short burst leaves no backlog | One class for workers and gateways. It stops after 256 frames for each buffer, since a queue that fills faster than it is discarded would otherwise never forward again |

The bounds still add up. A frame can wait just under 750 ms in the port and then 750 ms in the hold queue, and several shorter stalls in a row are not summed. The tunnel adds up to 1 s in the node's socket.

## Flooded frames

The last owner of a virtual MAC must forward what the switch sent only to it, and nothing that the switch floods to the next owner too.

| Option | Result |
| --- | --- |
| Stop at the next owner's first heartbeat with the claim | That heartbeat can precede its announcement, so a planned switchover would lose packets |
| Stop when that heartbeat's count of steering packets rises | The count includes the ARP packet that precedes the virtual MAC's frame |
| Chosen: stop at the announcement itself, which the switch broadcasts | It proves that the switch has learned the new port. The frames already in the rings are kept, which also saves those of a short pause |
| The XDP program clears the bit when it sees the announcement | In the order of arrival, even while the node is paused, so it would close most of the remaining interval. But two crossing announcements would clear both nodes' bits, and one queue can overtake another. Not built |
