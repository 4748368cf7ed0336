# K34: a replayed heartbeat kept a dead node's addresses

## Who found it

The manual admitted it.

## How it showed

With `steering = "spread"`, a host without the key repeated one broadcast heartbeat of a killed node every 2 ms. That node's flows stopped for the whole
replay, 5.9 s.

## Cause

A heartbeat was authenticated, but nothing tied it to a time or to a process. Its 16-bit sequence number served only the echo.

## Fix

`ReplayFilter`. Each process has a random session ID, and 64-bit sequence numbers that must increase. A heartbeat of an unknown session counts only if it
echoes a number that the receiver used in the last second, and since it last accepted one from that node. So a receiver that has restarted is safe too.
It answers an unverified heartbeat with a challenge, and keeps no state for that, so recordings do not displace the live session.

Wall-clock timestamps were rejected, since the failure model lets that clock jump. A counter on disk was rejected, since gateways have no disk.

The same numbers order the heartbeats of the two segments, so one that a slow segment delays no longer undoes a later one.
The tunnel and the peer links already had session keys and replay windows.

## Tests

`XdpPortTest.AReplayedHeartbeatDoesNotKeepADeadNodesAddress` fails if the verdict is ignored. `ReplayFilterTest` has the rules. In the original case the
last loss is now 100 ms after the kill, as without the replay (99 ms; `lease_ms = 100`).

`IgnoresHeartbeatsWithAnotherKeyAndFenceRepliesWithAnotherNonce` sent its valid heartbeat without an echo. It now echoes the node's number, and asserts the same.

## Cost and limits

A heartbeat has 80 bytes, not 48, and a starting node is known one heartbeat interval later. The switch filter's format is unchanged.
A host on the segment can still forge ARP or a source MAC address; only the switch can prevent that.
