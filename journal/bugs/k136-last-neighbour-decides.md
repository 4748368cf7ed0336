# K136: one switched-off subscriber prevented a takeover between two gateways

## Who found it

An independent tester (a model), in the area of the connectors.

## How it showed

With on-link subscribers and no `inside.gateway`, the active gateway's port died. All traffic stopped for 36 s, and the healthy gateway logged that its own port was dead.

In a related case, an active gateway that received nothing on either side kept the traffic for 1 s, and then took it back every second.

## Cause

Between two members, an ARP reply decides whose port works. Only the neighbour that was heard last was asked, and a standby might know none.

In the second case the gateway took the other one for dead, so it expected no echo, and its own ARP requests steered traffic.

## Fix

`RecentNeighbours` keeps the last 16, and the owner passes its list on in its heartbeats. All are asked at once. If none answers, the owner has had no recent traffic either.

A member that hears no other one now needs an ARP reply on one side. One whose port is silent only answers for its claims, and announces nothing.

That test then failed now and then. The healthy member also missed its echoes, and on a side without neighbours it could time out first, so both withdrew.
An ARP reply on either side now excuses both.

## Tests

`XdpPortTest.AnyNeighbourThatTheOwnerHasHeardDecidesWhichPortIsFaulty` fails without the fix. The original case now costs 55 to 59 ms in ten of ten rounds.
`XdpPortTest.AnOwnerThatOnlySendsStopsAnnouncingTheAddresses` has the second case.

## Cost and limits

8 bytes in each heartbeat, and up to 32 ARP requests every 250 ms while echoes are missing.
