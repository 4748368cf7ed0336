# K135: a replaced member took its group's addresses

## Who found it

An independent tester (a model), in the area of the connectors.

## How it showed

The machine of a replaced primary returned. With cold standbys all traffic stopped for 501 ms, and half of it was lost indefinitely if etcd was down. With hot standbys the
routers' next hop changed 3,828 times in 5 s.

## Cause

A segment heartbeat named only the node's index. The old and the new member overwrote each other at their peers, and ignored each other. A withdrawn owner kept its
claim while it heard only withdrawn nodes.

## Fix

A withdrawn member drops its claims if it is cut from both peers, as a replaced one always is, or was paused for a read lease. `ReplayFilter` keeps one session for each
index: a live one is displaced only if it is withdrawn and the other is not. Binding heartbeats to the `[[node]]` address would have missed a replacement under the same host name.

## Tests

`XdpPortTest.AReplacedMemberLeavesTheAddressesToItsReplacement` fails without the fix, and `ReplayFilterTest.OfTwoLiveSessionsTheOneThatForwardsPrevails` has the second rule. Both cold cases now lose
no packet. The hot one had 1 and 9 changes of the next hop on a busy host, and its control 0 and 3. A session lifetime of one election timeout, instead of 100 ms, left 15 to 25.

## Cost and limits

A restarted process is heard no sooner than 100 ms after its predecessor's last heartbeat.
