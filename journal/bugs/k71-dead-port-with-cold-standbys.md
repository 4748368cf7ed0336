# K71: with cold standbys, a dead switch port kept the traffic

## Who found it

An independent tester (a model), in the area of Linux interfaces.

## How it showed

The primary's switch port passed nothing. All traffic stopped for 3.4 s, or indefinitely without a `gateway` on that side.

## Cause

A node expected echoes only from nodes that were not withdrawn, and cold replicas always are.

## Fix

It also expects them while the peer network says that an unsuspected peer could forward (`SteeringHeartbeat::can_peer_forward`). A flag in the segment's heartbeats would not arrive if both sides share a dead trunk.

## Tests

`XdpPortTest.ADeadPortIsAPathFaultBesideColdReplicas`. The case `segment-inside-dead-both-cold` of `measure_link_faults.py` fails on 9639e88.
The original cases now cost 64 and 66 ms, like the control with hot standbys.

## Cost and limits

None measured.
