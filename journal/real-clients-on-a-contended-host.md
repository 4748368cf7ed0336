# The tests with real clients on a contended host

[A later design](checks-that-can-fail.md) deleted the deductions that this entry describes.

**Found** in CI, where the hypervisor withheld about half of the CPU time. At about 50% steal time on five CPUs, 3 of the 110 tests failed here, in 653 s.
The other rows come from runs with further, emulated stalls, or from reading.

`host_delays.py` samples each allowed CPU's steal time, and its own thread's run-queue delay, every 20 ms. A sample's delay is the longest of these.
Only delays of 45 ms or more count, except in a `wait_until` of over 2 s. A period is *disturbed* if one second of it has 100 ms of delays.

| Test | Seen | Assumption | Now |
| --- | --- | --- | --- |
| The lab's tutorial | Yes | A bug of the lab: a background `curl` outlived it unless the end of the stream arrived within about 50 ms, and kept the test's pipe open | The lab's shell kills its jobs at its exit. The test adds a `sleep`, so it always fails without that |
| Two crashes | Yes | The wait for protection and the takeover fit into 3 s of a 4 s iperf3 run | iperf3 runs until it is interrupted, and at least 4 s. The takeover has 2 s, and both transfers must advance within the next second. The control connections must deliver the end |
| A router without BFD | Yes | The primary stays the same | It reads the current primary's status. So do the tests of a lost link and of impaired gateways, and that of a stalled daemon follows the primary's routes |
| A second gateway | Yes | The owner stays the same during four reads of the neighbour tables | Each table is read once |
| A node that is cut from its peers | Yes | Inferred: the owner is never late while that node's read lease lasts | Within 0.5 s of the cut, a replica may have an address after 100 ms of delays, short ones included. The check lasts 2 s, not 1 |
| A stalled attachment thread | Yes | The node does not withdraw in the 500 ms before it reports a stalled announcer | If it does in a disturbed period, the thread resumes and is stalled again |
| Every `wait_until`, and the outage limits of ping and of half-working peer links | No | The host runs the test | The limits are the same, less the measured delays |
| Downloads and ping in the background | No | The test takes under 55 s and 120 s. One took 47 s | They last as long as the test |
| Switchovers | No | A replica does not lag between the status and the command | A refusal for that reason is followed by another request, only in a disturbed period |
| A switchover loses no packet | No | Two switchovers fit into 3 s of iperf3 | The test sends the same load until both are done. It counts every datagram, also the last ones, and excuses none |
| The fence | No | The primary has the traffic, and its successor stays | In a disturbed period another node may pause. The fence is checked for it too, and the test goes on until the primary has paused |
| Half-working peer links | No | The sender is never late | Late bursts are larger, so the log still exceeds the rate limit |
| A replica that cannot forward | No | `degraded` has no other cause | It also waits for the primary to name that replica, and for the other to be ready |
| Packets to own addresses; longer prefixes | No | The steering is steady | The drops of all nodes are added; it waits for a flow on another node |
| STUN | No | One listening socket implies all four | It waits for each |

## Checks

At about 50% steal time the whole suite then passed twice: in 631 s on six CPUs, and in 754 s on five with a quarter of their time taken by emulated stalls.
Three injected faults each failed their test on that host: one lost datagram around the switchovers, a download that stops after the crash, and `lease_ms = 6000` behind the gateway.
These runs deducted every delay: in the last, 3.7 s of an outage of 10.9 s counted. With the minimum of 45 ms, 37 of 37 runs of the crash, path and peer-link tests passed.

## Not changed

- The keep-alive test failed once while two runs shared five CPUs. Link threads were delayed for up to 535 ms and the primary lost its quorum, so the only probe was probably dropped.
- With stalls of 40% beyond the steal time, two gateways twice reported only that the link of either is faulty, and their test failed. That has not recurred since the timeouts exclude the delays.
