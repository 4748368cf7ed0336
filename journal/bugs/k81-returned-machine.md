# K81: a replaced machine that booted again took its replacement's sessions

## Who found it

An independent tester (a model), in the area of the tunnel.

## How it showed

Node c was replaced under its host name, and the old machine booted. About 1% of all packets were lost for as long as it ran, and half with cold standbys. Nothing was logged.

## Cause

The gateway and the peers gave the session to whichever process had shaken hands last.

## Fix

While a session's reports arrive, the gateway gives it to a process at another address only if a primary answers that process and not the holder. Health would not do, since a cold replica is withdrawn too.
A peer keeps a link that comes from the name's current address. Keeping the first link would have locked the right machine out. A refusal makes it resolve the name again.

The acceptor's hello has the verdict, so both ends log it. The first version let the refused member reach `learn_node_address`, which ended a cold replica's session; the new test found that.
It also told peers apart by their addresses, which refused every bulk connection of a node that dials from a secondary address. An independent tester (a model) found that. A hello now has a random
ID of its process, and `SocketNetworkNamespaceTest.ALinkedPeerMayDialFromAnotherAddress` fails without it.

## Tests

`TunnelSessionTest.AnotherMachineDoesNotTakeTheSessionOfAMember`, `TunnelSessionTest.OnlyAMemberTakesTheSessionOfAnotherRunningMachine` and
`MovedHostName.OfTwoRunningMachinesTheOneWithTheNameKeepsTheLink` fail without the fix. The original case loses 0 of 20,000 packets, hot and cold.

## Cost and limits

The peers cannot tell the two apart if neither dials from the name's address.
