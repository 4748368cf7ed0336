# K90: behind a gateway, a jumbo packet got no ICMP error

## Who found it

An independent tester (a model), in the area of the tunnel.

## How it showed

A packet of 3,000 bytes with DF vanished without an error or a counter, so path MTU discovery failed.

## Cause

A gateway passes frames of up to 3,840 bytes, but a node's buffers had 2,048, and nobody read its count of dropped frames.

## Fix

The buffers take the longest frame that a gateway receives, and the node logs incomplete frames. Shortening the packet at the gateway would have forwarded it truncated if `outside_mtu` is over 2,048.

## Tests

`TunnelTest.ANodeGetsTheLongestFrameThatAGatewaysInterfaceReceives` fails without the fix. In the original case the subscriber learns MTU 1,500, and ten drops are counted.

## Cost and limits

14 MiB more for each worker of a tunnel node.
