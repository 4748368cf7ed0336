# The DPDK port

## Problem

Every headline figure was from the project's own shared-memory ring. AF_XDP on veth carries under 1 Mpps, so no standard device had shown the stated load,
and an operator with a DPDK deployment could not use ftnat.

## Which device can show the load

Two `dpdk-testpmd` processes forwarding to each other, one core each, on a Xeon VM at 2.1 GHz (DPDK 22.11.11, `--no-pci`, huge pages):

| Device | 64 B, Mpps | 1,000 B, Mpps |
| --- | --- | --- |
| memif | 8.4 | 2.4 |
| memif, zero-copy client | 9.7 | 4.3 |
| virtio-user and vhost, split ring | 7.1 | 3.0 |
| The same, packed ring | 9.0 | 3.7 |
| af_xdp on veth | 0.50 | 0.38 |
| af_packet on veth | 0.31 | 0.29 |
| tap | 0.17 | 0.16 |

So the bench uses memif with zero copy, CI uses vhost too, and a TAP interface is ample for control traffic. No peer notices a pause, and a memif peer gets no event
for a kill, so steering still needs heartbeats and the fence still needs tokens.

A prototype of 450 lines carried 39.9 Gbps through a crash with a tenth of the reference state, with outages of 3.8 to 9.8 ms. Both of its runs with a pause failed.
One never resumed: the switch had logged `memif_connect(): mmap failed`, and went on steering to that dead device, because the heartbeats used the ring file.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| How do the attachments run without a kernel interface? | On a TAP interface, with the XDP program on it. BFD and BGP tracking and the routed fence exist once, and 40 of 43 tests with real clients passed unchanged. The other three need `datapath.dpdk.mtu` | A copy of the program in C++, and an interface between the attachments and the devices |
| Which frames are for the kernel? | `classify_frame()`, which compiles as BPF and as C++ | |
| Who creates the TAP interface? | The administrator, so that its addresses and VLAN interfaces outlast a restart | The node |
| How does DPDK get into the process? | `ftnat run` executes `ftnat-dpdk` | Linking it into `ftnat`: 13 more libraries, and `--version` takes 20.1 ms instead of 17.4 (medians of 300, alternated). A module would need the program to export its symbols |
| How is the backlog measured? | The worker moves up to 512 frames a step into memory, twice what it judges | `rte_eth_rx_queue_count`, which memif and virtio lack |
| What if a device has no flow rules? | Workers classify, drop NAT traffic at the tail instead of leaving it in the ring, and the control thread polls for a worker that has stopped | Leaving control frames behind a stalled worker, which would end BFD where AF_XDP's copy mode does not |
| Frames that expire in a transmit ring | The queue keeps a reference and erases the frame, only where frames carry no token | A time in the mbuf without a reference: the driver may have reused the buffer for a received frame |
| Idle workers | A sleep that grows from 20 to 500 us | Receive interrupts, which memif lacks, and which could not be tested on a NIC |
| Does the bench use the Ethernet layer? | Yes. The switch moves the generator's tag from the source address to a trailer | The prototype's token in the destination address, which left the next-hop lookup out of the figures |

## What the drivers' source showed

- **The cause of `mmap failed`, as far as the source shows.** A zero-copy memif client closes the descriptor of DPDK's memory once it has connected. A second device then sends its
  peer whatever has that number now, unless it was quicker, and later closes that too. The prototype had two such devices. The configuration now refuses that, and the bench uses one trunk.
- memif unmaps its rings on DPDK's interrupt thread, with no lock against a thread that polls them. The bench stops polling a device before it ends that node.
- Zero copy needs `--single-file-segments`, not huge pages as the prototype concluded. So CI covers memif too.
- `--allow` restricts only the PCI bus. The auxiliary bus and `vdev_netvsc` take devices unasked, and need arguments of their own. vmbus has no allow list.
- af_packet copies a frame of up to `framesz` bytes into an mbuf without checking its size.

## Wrong guesses

- **"The node forwards a trailer like padding."** Not for a fragment that waits for its first: the cache keeps only the IP packet. 22 packets of the first run were "corrupt".
- **"Then the tag can replace the fragment's first bytes."** The node verifies the datagram's checksum, and dropped 18 fragments in 4 s. A fourth word now keeps the sum.
- **"64 frames from each queue in a poll are enough."** With two workers a generator thread sent more in a poll than it collected. The node's transmit rings filled, it dropped
  2.6M packets as `transmit_failed`, and the thread delivered 0.92 Mpps. With 512 from each node it delivers 1.5 Mpps and nothing is dropped.
- **"A memif link that was up and is down has lost its peer."** The node sampled the link only once it had joined its group, and workers forward before that. A peer that ended in between
  was never noticed, which hung a test under load. The start now waits for the link, so any later sample of a link that is down ends the node.

## At the reference load

[Performance](figures-before-0.5.0.md#dpdk) has the runs at 4bff0c8c. Cores by `perf record -a`, polling included:

| Load | Generator: memif | Generator: the rest | Workers: memif | Workers: the rest |
| --- | --- | --- | --- | --- |
| Reference, 7 generator threads and 16 workers | 4.2 | 2.5 | 4.4 | 11.4 |
| 15 Mpps offered, 13 threads and 8 workers | 7.2 | 5.4 | 1.4 | 6.3 |

The switch is the first limit. In the second run its threads were saturated at 0.78 Mpps offered each, and the reference load needs 0.71 from each. So a thread that has lost time
catches up slowly. That is the likely reason for the two outages of seconds in `crashes.toml`, during which the host also withheld 14 s of CPU time: those crashes lost no more packets than
the others, and the generator was up to 462 ms late. It was not traced.

The roofline: one thread with two queues delivers 1.5 Mpps, of which half of the time is the driver's two copies, with SSE and no prefetch. On the ring, with no copy, it carries 3 Mpps in
about half of its time. 100 Gbps at 15 Mpps therefore needs 10 threads at the best rate seen, and 19 at the rate of that run, beside 8 workers and 3 link threads.

Two changes were tried afterwards, neither of them at this load:

- **A pool for each queue,** so that a buffer stays with one generator thread and its cache. With two threads and two workers on four busy CPUs it delivered 3.62, 3.62 and 3.33 Mpps, against
  3.74, 4.97 and 3.12, alternated. It was reverted for lack of a gain. Seven threads across several caches may differ: the commit is "Give each DPDK queue a pool, and leave late frames to the fence".
- **A frame whose token has expired goes to the fence** if its ring has room. A pause between `enqueue()` and `flush()` had dropped frames that the node had counted and the fence had not,
  which is the likely cause of the extra counts in `single-faults.toml`.

If the switch is still the limit, the next step is a memif server of the bench's own: it could prefetch from the descriptors, and write and check each frame in the node's buffer with no mbuf between.

## The switch's own memif server

The switch now speaks memif itself (`bench/dpdk/memif_server.h`), and the node still runs DPDK's driver. It copies each frame from its egress buffer into the node's buffer and back into a packed array,
with the descriptors of all queues and the lines of the next four frames prefetched. It maps all of a node's memory before it answers the connection, and unmaps it on a thread of its own.
The switch no longer needs huge pages.

On a busy 32-vCPU Xeon without huge pages, at 1.2 Mpps for each thread, the server and the copies took 37% of a generator thread's samples, where DPDK's driver had 57-63% on the AMD machine.
The two were not alternated on one machine.

| Cost in the node, from one worker's profile | Change |
| --- | --- |
| `memmove` for each VLAN tag, 6% | Two loads and two stores |
| `parse_ethernet` and `find_path`, 15%, mostly stalls of store forwarding through `std::optional` | `find_ethernet_layout` keeps the result in registers |
| One wait for memory for each ring, with a ring for each generator thread | All rings are read before any header |
| A frame that had waited in the backlog missed the cache twice | It is prefetched a step ahead |

These were not timed one by one. With a backlog of 100 ms on small pages, the port is still two thirds of a worker's time, and the memif driver alone 27%.

A frame with an expired token was dropped if it did not fit into the ring at the first flush after a pause, although the node had counted it. It now waits while the ring accepts anything within 20 ms.

## On 32 cores

[Performance](figures-before-0.5.0.md#dpdk) has the runs. `crashes.toml` no longer has outages of seconds, which supports the guess that DPDK's driver in the switch caused them. Its median of 10.5 ms is still a miss.
An election takes 3 ms and the loss lasts 1.5, so the rest is delay. The runs at 4bff0c8c, whose nodes never slept, had 2-4 ms.

Single runs of `carrier.toml` at 15 Mpps, with 0.25M connections a second and 3M live ones:

| Variant | Mpps | Gbps |
| --- | --- | --- |
| The ring | 14.9, with no loss | 136 |
| memif, a pool for each worker | 10.7 | 100 |
| A pool for each queue (chosen) | 12.0 | 112 |
| That, and the generator polls every 30 us | 10.8 | 100 |
| That, and `rep movsb` without prefetches for the switch's copy to the node | 11.0 | 102 |

The differences between the memif runs may be noise: the host withheld 6 to 20 s of CPU time from them. With one queue for each worker, as on a NIC, both kinds of pool are the same.

| Thread | Cost of a delivered packet | Where |
| --- | --- | --- |
| Worker | 670 ns, against about 190 on the ring | memif driver 28%, `WorkerQueue` 15%, `Receiver` 7%, `EthernetQueue::transmit` 4%, `parse_frames` 7% |
| Generator | 1,250 ns | The two copies 35%, the memif server 14% |

These are profiles of an overload, in which every frame waits for tens of milliseconds and leaves the caches. The copies then move each byte through memory about four times, or 56 GB/s. No memif run held 15 Mpps,
so the cost with warm caches is unknown.

These changes were in all of the memif runs, and were not timed apart:

- Two store-forwarding stalls left `EthernetQueue::transmit`. One had 38% of that function.
- The receiver reads bursts into one array, and looks up the device once for each burst.
- A pool's cache belongs to the worker, not to the thread. Since workers [move between threads](idle-cores.md), each thread that had run one kept up to 384 of its buffers.

Untested guesses, for the next attempt:

- **Too many rings.** A worker has a ring for each generator thread, where a NIC gives it one. At the reference load a visit finds about one frame, and DPDK's driver cannot overlap the cache misses of two rings.
  That would explain 15 cores against the ring's 6.5.
- **Too few generator threads.** The bench plans 0.8 Mpps for each, which is all that one delivered here, so a delay drains slowly. `--workers 8` or `--generator-threads 9` would tell.
- **Sleeping nodes.** A standby's 16 workers each poll every 500 us, on the CPUs of the primary's workers. `--set datapath.busy_poll_us=200` would tell.

## More threads for the switch gain nothing

Single runs on a quiet machine with 32 vCPUs (AMD EPYC), after [the log was packed](packed-log.md). The first three are `crashes.toml`, and passed with no refusal.

| Workers, generator threads | Outages, ms | `slow_threshold_us` | p99, us |
| --- | --- | --- | --- |
| **16, 7: the default** | 4.8, 3.3, 7.4, 5.6, 4.0 | 1,000 | 557 |
| 11, 12 | 3.5, 4.7, 2.4, 4.3, 7.1 | 4,920 | 614 |
| 8, 12, on another machine | 6.0, 6.5, 9.8 | 1,764 | 548 |

So neither the number of rings nor that of generator threads explains the earlier median of 10.5 ms, and a CPU plan for DPDK was not kept. What ended the earlier refusals is unknown. The median of 4.8 ms still **misses** the 4.

`carrier.toml --duration 13 --workers 10 --generator-threads 13` **failed** with 87 Gbps and 0.56M connections a second. Workers and generator were saturated from the first half second.
At the costs above, 15 Mpps and 1M connections a second need 12 workers and 19 generator threads. With three link threads and six CPUs for replay and the services, that is 40 of the 32 vCPUs.
