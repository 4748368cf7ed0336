# A node with a stalled routing daemon counted as able to forward

## Who found it

An independent tester (a model), in the area of the connectors.

## How it showed

BIRD's main thread stalled on a cold replica. The group was `protected`, and a switchover or a crash then stopped all traffic.

## Cause

The node took BFD and the routes in the kernel as proof of its sessions. BIRD answers BFD on another thread, and the old routes stayed after the routers had ended BGP.

## Fix

The XDP program follows each router's BGP messages. Routes that outlive their session by 200 ms are an impairment, and a fault if they are all of a side's. A timeout for keepalives would have
depended on the operator's hold time.

Another independent tester (a model) found two false alarms in that. A running BIRD needs a second to remove 3,000 routes, so the timeout now grows with the table, and restarts while next hops go.
And two sessions of one router shared their state. `test_a_daemon_gets_time_to_remove_thousands_of_routes` and `XdpPortTest.ARoutersBgpHasEndedOnlyWithItsLastSession` fail without those changes.
With three such networks on four CPUs the report still appeared. Other BFD sessions flapped in those runs, so their routes were probably stale indeed.

## Tests

`test_a_replica_whose_daemon_answers_only_bfd_could_not_forward` fails without the fix. In the original cases the switchover loses no packet, and the crash takes 141 ms.

## Cost and limits

The stall shows only when the routers' hold time ends, which is 3 s with the shipped files. A switchover within that time stopped the traffic for 1.3 s in `routed_stalled_bgp_takes_hold_time`.
BGP has no shorter hold time. A session with a route server, which is not the routes' gateway, is not followed.
