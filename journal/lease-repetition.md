# A late link thread is not a failed machine

## Problem

On a shared host, one vCPU at a time is taken away for 10-40 ms. If it was the primary's link thread, the 25 ms lease
ran out and a replica took over. A soak with 8 workers had one such takeover, after a delay of 34 ms; a rate search had two.
The takeover itself costs little. But the deposed primary then fetches a snapshot for 6 s, the group is unprotected,
and the second takeover of that search lost 851,314 packets.

## Options

| Option | Verdict |
| --- | --- |
| A lease of 35-40 ms | Every real outage grows by 10-15 ms, and nodes with different leases refuse each other, so a new default would break a rolling upgrade |
| Two threads that share the protocol under a lock | The preempted one usually holds the lock |
| A second thread that keeps a lease of its own | Traffic that only reads would continue through the stall. It needs a second, concurrent copy of the lease logic, on which P6 rests |
| A new "I am alive" datagram that postpones elections | Safe, but a new message, a new rule in the election, and a change to the model |
| **Another thread repeats the last lease request** | The same effect with no new rule: to the receiver it is a datagram that the network delayed, which the simulator and the model already produce. Release 0.1.0 understands it |

## The choice

Up to three copies, half a lease apart. A link thread can then be late by 2.5 leases, 62 ms by default. The primary still stops
emitting after one lease, and packets wait in the port. A crash, a pause or a partition stops the copies too, so their
detection time is unchanged. The cost is that a link thread which hangs by itself is replaced after 62 ms, not 25.

Three soaks afterwards had no takeover. No delay of the primary's link thread in the first exceeded 16 ms, so they do not show that
the copies are the reason; `OperationsLinkStall` shows that they work. They do not help where the network itself stalls: a fleet on
such a network still had 16 takeovers in 75 s.
