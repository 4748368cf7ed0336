# K32: with a dead gateway, nobody took a crashed owner's addresses

## Who found it

The project's notes listed it.

## How it showed

While `gateway` answered no node, all three were withdrawn. After the owner crashed, no node answered ARP, also not for on-link hosts or the other side.

## Cause

A withdrawn node began no claim, since it might have just started and not have heard the others.

## Fix

The serving primary may begin one if a silent gateway is its only fault. That fault takes over 3 s to arise, in which it has heard the others.

## Tests

`XdpPortTest.ThePrimaryTakesACrashedOwnersAddressesWhileTheGatewayIsDeadForAll` fails without the fix.

## Cost and limits

This takeover waits for the election.
