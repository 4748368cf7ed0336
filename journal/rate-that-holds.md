# Why the packet rate that holds is below the short trials

## Problem

`uniform.toml --workers 4` passed 20.7 Mpps for 2 s and held 7.9. At 16 Mpps, most half seconds had a packet that took 5 to 19 ms.

`perf record -a -e cpu-clock -k CLOCK_REALTIME` samples every CPU at a fixed rate. A gap in one CPU's samples means that its interrupts were off or that the host did not run it. The gaps were matched with the report's time series.

## Three causes

| Cause | Evidence |
| --- | --- |
| The guest kernel, probably while it initializes memory on first use | With the data directories on tmpfs, the link and disk threads of all three nodes stopped together for 5 to 10 ms with interrupts off, each time ending in a spin lock's release. That happened every 0.3 s, which is every 128 MB that they wrote, and caused 16 elections in 10 s. A similar machine boots with `deferred_init=lazy`. On a disk, with direct writes, 7 s had no such gap |
| The host | In one run all 18 busy vCPUs lost half of their samples at once, and the host reported 14 s of waiting vCPUs |
| A backlog sustains itself | After that one stall at 19 Mpps, the group delivered 13.7 Mpps for the remaining 11 s |

No stall was matched with the nodes' periodic work: snapshots, row digests, sweeps or counts. On a quiet host, 16 Mpps had a p99 of 283 us, with two stalls of 7 ms in 7 s that showed no gap and remain unexplained.

A link thread needs new pages for its TCP sends, so it cannot avoid the first cause. Touching 60 GB once before a measurement is the remedy that later runs used. Its effect was not measured by itself.

## Roofline

Nanoseconds of a worker for each packet, from two profiles on different hosts.

| Part | 16 Mpps, no backlog | Backlog, 15 Mpps delivered |
| --- | --- | --- |
| Header, hash and the prefetch of the bucket | 25 | 47, and 36 in the search for SYNs to refuse |
| Bucket, and the prefetch of the row | 19 | 40 |
| Judging and translating | 12 | 12 |
| Ring, emission and counts | 43 | 35 |
| 200,000 connections a second, and the rest | 65 | 90, with the refusals |
| Idle | 85 | 10 |

Without a backlog, four workers have time for about 24 Mpps, and 22.3 were delivered once. 40 Mpps would leave a steady packet 75 ns instead of 100. The other threads take 4.2 cores at 16 Mpps, of which `dispatch` and the disks
grow with the rate, so 40 Mpps would need about 10 cores.

With a backlog the frames leave the caches. The generator then reads each payload from memory and goes from a third to all of its 13 threads, which share 16 cores with the workers, and every miss of a worker takes twice as long.
Of 30 Mpps offered, 20.9 were delivered with 8 generator threads, 19.0 with 13 and 16.6 with 18. So this part belongs to the bench on one machine, and a NIC would not cause it in the same way.

Not tried: refusing SYNs in the pipeline's first stage instead of in a pass of their own, and fewer generator threads by default.
