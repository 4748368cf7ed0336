# K84: a pool change lost packets with the routed attachment

## Who found it

An independent tester (a model), in the area of Linux interfaces.

## How it showed

Adding an adjacent prefix lost 15 to 201 packets at the fence. With one replica cut off, all flows stopped for 1 s.

## Cause

Each node replaced two prefixes by their aggregate at its own time. The node that still had the longer prefix got all the traffic, and only it passed the fence.

## Fix

The configured prefixes are announced as they are. One that a shorter prefix replaces stays for 2 to 3 s, by when a node that missed the change has withdrawn.

## Tests

`test_a_growing_pool_keeps_its_prefix` fails without the fix. Both original cases now lose no packet in three reloads.

## Cost and limits

A prefix that is widened, narrowed or partly drained still changed at different times on the nodes, and the fence dropped its packets for that long.
Polling the policy every 10 ms instead of 100 narrowed that, but BGP adds its own delay: a narrowed prefix lost 20 packets in 47 ms.
The nodes could avoid that only by never changing an address's prefix, which would keep retired addresses announced.

So the shipped fence now accepts any prefix that covers the source, not only the longest. Five more tables, one for each bit of the length, separate any two lengths. A table for each node would have needed
the nodes' interfaces in `router.conf`. `test_one_nodes_longer_prefixes_do_not_fence_the_others` covers it, and the original case lost no packet in three runs. A router needs five more `ip rule` entries, without which
it behaves as before. Another vendor's filter that uses only the longest prefix still drops those packets.
