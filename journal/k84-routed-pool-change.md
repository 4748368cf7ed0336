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

This is a partial fix. A prefix that is widened, narrowed or partly drained still changes at different times on the nodes, and the fence can drop its packets for that long.
Polling the policy every 10 ms instead of 100 narrowed that, but BGP adds its own delay: `routed_narrowed_prefix_is_fenced` lost 20 packets in 47 ms.
Avoiding that needs every address's prefix to stay the same for its whole life, which would keep retired addresses announced.
