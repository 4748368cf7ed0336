# K87: a replacement never joined

## Who found it

An independent tester (a model), in the area of the tunnel.

## How it showed

1. The gateway refused a replacement's new address until it was restarted.
2. A node that returned under its host name at another address had its TCP links, but stayed `waiting` for good.

## Cause

1. Only a fleet told the gateway of a new address.
2. A peer stopped resolving a name once it had a link, also one that it had accepted. Its heartbeats went to the old address.

## Fix

1. The gateway learns the address from a node that the current primary answers.
2. The peer keeps resolving while the link comes from another address than the name has. Sending to the link's source instead would break hosts with several addresses.

## Tests

`TunnelTest.LearnsTheAddressOfANodeThatTheCurrentPrimaryAnswers` covers the first. `MovedHostName.DatagramsFollowANameThatChangesAfterTheNewMachineHasDialed` fails without the second fix,
whose original case is now protected 1.0 s after the start.

## Cost and limits

A peer that always dials from another address is resolved every 2 s.
