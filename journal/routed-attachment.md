# Attaching behind routers

## Problem

ftnat needed a Linux switch, had one static gateway and one forwarding node, and could not use a bond or a trunk. An ISP has routers with BGP, BFD and ECMP.
The hard part is that the routing daemon is another process: it outlives a paused or dead ftnat, and Linux has no expiry for IPv4 routes.

## Making routes lapse

Only the chosen options were built.

| Option | Result |
| --- | --- |
| A watchdog process that removes the routes | A frozen control group pauses it too |
| ftnat speaks BFD to the local daemon | A protocol to write and to keep correct |
| **The XDP program drops the sessions' packets after a deadline that ftnat renews** | Needs nothing in user space to run. It ends with the process, so it does not cover a death |
| **The routes point at a TUN device** | Covers a death: the kernel removes both |

The deadline is 100 ms after the oldest fence token that a worker holds. The stall detector would have been too slow: it takes 300 ms, and discounts a pause of the whole process.

One kernel table for each side serves both directions, so BIRD needs one table and one kernel protocol for each side, and FRR one VRF. BIRD is the default because it needs no VRF.

## What failed

- **Dropping BFD alone.** The fence test passed, because it resumed the node at once. BIRD does not need BFD to be up to open a BGP session, so a few seconds later it announced the paused
  node's routes again. The program now drops BGP too, and the test watches for 5 s.
- **Routes with link scope,** libnl's default for a route without a gateway. The kernel then resolved a static route's gateway through the TUN device.
- **`import all` in BIRD's kernel protocol** announced an operator's static routes as the node's.
- **BIRD 2.0.12 at boot** logged `bind: Cannot assign requested address` for BFD in one of four boots, never retried, and ran BGP without it. The node refused to announce, because it counts
  BFD packets. `ip_nonlocal_bind` avoids the race.
- A first fence test saw no packet at the router: the node had lost its own next hops with its sessions. It now has static routes, and the router's counter must rise.

## Interfaces

| Question | Rejected | Chosen |
| --- | --- | --- |
| A re-created interface, or more queues | Binding again in place: held frames live in the sockets' buffers | A clean stop with exit code 1 |
| A trunk | A `vlan` key for each side: the kernel needs VLAN interfaces for BGP anyway | Name the VLAN interface, and attach below it |
| MTU 9000 | Multi-buffer AF_XDP, which Debian 12's kernel lacks | Generic XDP. A long frame is truncated, so that the NAT can answer "fragmentation needed" |
| A dead gateway on a segment | A fault only if another node reaches it: that needs a second kind of status | Always a path fault. If all nodes withdraw, the addresses stay |

Kernel memory was quadratic in the queues: each socket has a descriptor for every buffer of its worker. With 64 queues and 2 workers, 0.2.0 took 8,475 MiB of vmalloc and
33.3 s to attach. With the sum of a worker's rings bounded, it takes 776 MiB and 0.7 s.

## Measured

`measure_failover.py`, on 18 of 32 vCPUs, with other load on the rest. Gaps in ms, with BFD's detection time at 300. No other flow lost a packet in any run.

| Fault | Gaps |
| --- | --- |
| Segment, a node | 7.5, 7.3, 4.2, 4.1, 3.9, 4.0, 4.3, 4.0, 5.6, 4.1, 4.0, 5.0 |
| Routed, three nodes and then four routers | 285, 277, 295, 273, 299, 304, 259; and 310, 265, 297, 257, 282, 255, 276 |
| The same at a load average of 100, beside six tests that created namespaces | 429, 404, 278, 437, 269, 412, 232; and 308, 474, 299, 292, 381, 558, 315 |
| SIGSTOP, until the last router fences | 382, 412, 411, 400, 412, 421, 427, 416, 423, which includes the polling |

The third row misses the target of 320 ms. Every route change takes the kernel's one configuration lock, which those tests also take; that cause was not confirmed.
Routed, six clean stops lost no packet, and three SIGKILLs 86-154 ms of packets.

Each frame now costs a hash, a route look-up and a choice of device. On a segment, 16 TCP streams over veth ran at 1,433, 1,418 and 1,466 Mbit/s before, and alternately at 1,367, 1,406 and
1,408 after: 3% less. The cause was not profiled.

Reading both sides' tables took 10 ms of CPU time with 1,000 routes, 140 ms with 10,000 and 3 s with 60,000.

## Not the NAT's fault

`iperf3 --bidir` with 2% loss hung in 2 of 7 runs. `ss` showed both ends sending on one connection with full receive queues, and no node had dropped a packet: after a lost
segment the server accepts the two data connections in the other order. The test now runs one process for each direction.
