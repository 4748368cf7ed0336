# Fragments of one datagram on several nodes

## Problem

A later fragment has no ports, so it takes the route of its first fragment. A router that hashes first fragments by their ports
separates the two in two of three datagrams, and a change of steering separates those in flight. The later one then timed out.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Log each first fragment's route | Every fragmented datagram costs a record, and an inbound one a request |
| The node with a later fragment asks its peers | Anyone can send later fragments, so a flood would reach the peer links |
| Report the first fragment once, if its datagram is incomplete after 1 ms | The first plan. Two nodes never see the datagram complete, so without any loss each keeps a route that the next datagram with that identification can take |
| Chosen: as above, and then every node reports the bytes that it passes | All three forget the datagram when it is complete. Two reports for a two-fragment datagram, and none if it reaches one node |

A report arrives after the later fragments, so the order that made [splices](fragment-identity.md) accumulate is now the usual one. Three rules limit that:

- A report has the group time, and is void after 250 ms. A peer's route that no fragment has used for as long is [idle](bugs/k114-slow-fragments.md).
- Fragments that replaced others of the same key within 1 s may meet the report of either datagram. They accept only one that completes their checksum.
- A report that meets another datagram's route deletes it and installs none, since either may be the newer.

## Buffers

Cached fragments leave in buffers from `allocate()`, of which a ring has 128 for each worker. The reports of a 20 ms stall release more than
that in one step, and so do the answers for packets that the NAT must fragment. Both now wait, translated, in a queue of 4,096 for up to 100 ms.
Only [their own flow waits](bugs/k25-overtaken-fragments.md) meanwhile. Stopping the release of held frames would keep the order, but lets a fragment flood delay new connections.

## Results

`ftnat bench workloads/false-alarms.toml --scale 0.002 --workers 2 --no-pin --set workload.fault_sequence_count=1 --set datapath.steering=spread
--set workload.hashes_fragment_ports=true --set workload.packet_extras.fragmented=0.05` lost no packet in its 20 faults (one run).

`measure_fragment_cache` took 820, 1,073 and 1,111 ns before, and 749, 748 and 693 ns after (alternating, on an overloaded host). The gain is from
vectorizing the checksum and the search of recent digests; the two were not timed apart.
