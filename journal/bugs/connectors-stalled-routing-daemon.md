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

That showed the stall only when the routers' hold time ended, which is at least 3 s. A takeover before then stopped the traffic for 1.7 to 2.3 s.

So a node now also checks that its daemon writes to a BGP connection within 250 ms of the start or the drain of its routes. The kernel's socket diagnostics show that for any daemon.
After an unsent start the node hands over, and after an unsent drain it ends its sessions. Ending them after a start too could loop with FRR, which delays a new session's first update.
`test_a_switchover_finds_a_stalled_daemon_before_the_hold_time_ends` and `DaemonMonitorTest` cover it. In two runs each, a switchover to the stalled node lost no packet, one from it lost 8, and a crash took 385 ms.

An idle node with a stalled daemon still counts as protection until the hold time ends. A session with a route server, which is not the routes' gateway, is not followed.
