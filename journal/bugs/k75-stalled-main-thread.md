# K75 again: a process with a stalled main thread missed a reloaded pool

## Who found it

An independent tester (a model), in the area of the connectors.

## How it showed

After a reload, 30 of 30 new subscribers got no reply on a segment, and 10 of 30 routed. The group was `protected`.

## Cause

Only the main thread passed the pool to the port, and nothing watched it.

## Fix

A thread of its own does that, and its stall is an impairment. The main thread cannot have such a timer, since it may wait for the disk or the kernel's configuration lock on all nodes at once.

## Tests

`test_a_node_announces_an_added_prefix_or_gives_up_its_traffic` fails without the fix. In the three original cases every subscriber gets a reply.

## Cost and limits

One more thread, which wakes every 10 ms. So the nodes now also apply a pool change 10 ms apart instead of 100.
