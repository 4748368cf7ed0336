# K80 again: a gateway's restart hid a node's suspension

## Who found it

An independent tester (a model), in the area of the connectors.

## How it showed

50 to 96 packets of ended connections passed over 1 s after `connections --end` had returned.

## Cause

A new session discarded the bound on the gateway's clock, since the gateway may be on another machine.

## Fix

The node compares the two sessions' clocks. After a jump in either direction it does not use that gateway for 750 ms. Treating the jump as a suspension would withdraw all nodes when a standby gateway reboots.

## Tests

`TunnelClockTest.ANewSessionHidesNoSuspension` fails without the fix. The original case passes no packet in three rounds.

## Cost and limits

A gateway serves 750 ms later after a reboot of its machine. A restart of its process costs nothing more.
