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
| The XDP program drops frames from the announcement on | Not built. A frame that waits in another queue of the NIC would be dropped too, so every switchover under load would lose packets |
| The filter drops the other copies at each node's port | Not built. The owner can change between two copies of one frame, or while a frame for the last owner is in the switch |
| **Added: the filter on the router's port replaces the virtual MAC with the owner's** | It decides once for each frame, before the switch copies it. An unknown or changing table of the switch then matters no more |

The nodes alone cannot close the interval without losing packets. Take a frame that reaches the switch while the announcement is on its way. In one run the switch sends it only to the last owner, and in a second only to the next owner, since the
announcement came first. Each must forward it. In a third run the switch has just forgotten the address and sends it to both, and each node sees exactly what it saw in its own run. Comparing the frames between the nodes would need the last owner to wait for the next one, and would take two equal datagrams for one.

One filter may serve several segments with the same `group_id`, and it cannot see which bridge or VLAN a port belongs to. So two groups that announce one virtual MAC switch the replacement off, rather than send one's frames to the other's node.
