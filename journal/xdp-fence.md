# Fencing on Linux interfaces

## Problem

A primary can pause between its lease check and its transmit. When it resumes, its data frames and, worse, its
gratuitous ARP reach the network after the new primary's. Nothing on the node can prevent that, so the switch must.

## Options

| Option | Result |
| --- | --- |
| nftables bridge rule that admits one node's MAC, changed by the new primary | Needs a command channel and a daemon on the switch, and nftables cannot compare a packet field with a stored number, so a late update from an old primary would win. Not built |
| Filter on the nodes' own MACs, with the epoch only in announcements | The filter needs the member list, blocks a node's unrelated traffic, and cannot tell two epochs of one node apart. Not built |
| The epoch MAC as the source and as the announced address | Consistent ARP, but every takeover must reprogram the NIC's unicast filter, and a switchover needs two addresses in one epoch. Not built |
| **The epoch MAC as the source only; ARP announces the node's own MAC** | Chosen. The filter is one stored number and one comparison, and any frame raises it |

## Consequences that were not obvious

- No forwarded frame has the node's own MAC as its source, so the switch would never learn it and would flood all
  traffic. Each node sends a frame to itself twice a second; a switch learns from it and discards it.
- An ARP *request* from the group's address also updates the neighbour's cache. So requests leave from the epoch MAC, and
  replicas resolve the gateway with RFC 5227 probes (sender 0.0.0.0).
- A recovery must choose an epoch above the fence. The filter therefore reflects a probe with its epoch, which also
  confirms `raise_fence` and shows when the filter is missing.
- The port has no epoch check of its own in `transmit`. It would only narrow the race, and would let the pause test pass
  without the filter. The test runs with and without it: the packet arrives only without.
- In a switchover the old primary must stop answering ARP when it hears the target, or it steers traffic back. With
  that, 69 switchovers in 10 s under 20,000 packets/s each way lost and reordered none of 399,980 packets.
- The first version let a primary with a dead traffic link keep its lease, which runs over another network. The carrier
  is now part of the node's health.

## Attachment

libxdp's own attachment goes through netlink and its dispatcher, and outlives a killed process. A BPF link ends with
the process. The kernel still releases the AF_XDP queues in the background, so binding retries on `EBUSY` for 3 s.

A queue can be bound to only one UMEM, and forwarding in place needs a worker's UMEM on both interfaces. So each worker
needs a queue on each, and fewer queues than workers is a start-up error. Sharing one UMEM between workers would put a lock
on the fill ring.

## A lost traceroute probe that was not the NAT's

`test_loss_of_a_traffic_link_causes_a_takeover` missed a hop in 2 of 76 runs, on a busy machine. Both times the method was
`--tcp` and no node had counted a drop. That method reads a raw socket, which also gets the segments of the download on
the same host. Another source address still failed once in 104 runs. The TCP trace now runs on a host without a download;
it still allows no lost probe.
