# The rate targets that are still short

The targets are 8 Mpps for each core, 50 Mpps for a group, and 10% given up for protection. The figures are in
[the figures of 0.2.0](figures-0.2.0.md).

## Profile

`uniform.toml --workers 4`, saturated, on machine B: about 160 ns a packet for each worker.

| Part | Share of a worker | Bound by |
| --- | --- | --- |
| The three prefetch loops: header, bucket, connection | 30% | Nested page walks: 12-20 ns a line, against 8 ns on an idle host |
| Waiting for those lines afterwards | 13% | The header comes from another core |
| Parsing, checks, rewrite: about 400 instructions | 23% | A hardware thread shared with other work |
| Rings | 12% | Lines written by 13 generator threads |
| 0.8M state changes a second | About 20% | Six lines and four atomic operations each |

The link, follower and disk threads add 0.8-1.3 cores to the four.

## Roofline

Three lines at 8 ns and 400 instructions at four a cycle are 50 ns. With 20 ns for the rings and the state changes, and 0.8
of a core for the other threads, that is 12 Mpps for each core. One search, in a quiet period of machine A's host, reached 39.6 Mpps
on 4.8 cores, or 8.2. The others, with the same packet path, gave 4.0-5.6. VPP moves with it: 1.2-1.8 Mpps in the runs between ours,
2.1 at best and 0.9 at worst. So the ratio of three to four is steadier than either figure.

For a group, the 32 vCPUs must also generate and check. A generator thread handles 3.1-3.4 Mpps, so 50 Mpps take 16 of them.
With 8 workers and 17 generator threads, overloaded runs delivered 49, 52 and 64 Mpps. The search stops lower, since the rings
hold 5 ms of that traffic and a trial fails if 800 packets are lost or refused.

## Attempts

| Attempt | Result | Entry |
| --- | --- | --- |
| Pacing the expiries | Removed a burst each second. One search went from 17-27 to 39.6 Mpps; on busy hosts the gain is within the noise | [Expiry pacing](expiry-pacing.md) |
| Tight prefetch loops, 16-bit tags | Kept | [Prefetching](prefetching.md) |
| Newer instruction sets, link-time optimization, shorter stages, non-temporal prefetches | No gain | The same |
| Log I/O on the workers | 19% more for each core, but a slower first packet, and a descheduled worker holds up every commit | [Log transport](log-transport.md) |
| UDP, io_uring, counters in place | No gain in rate | The same, and [Traffic counters](traffic-counters.md) |
| 8, 10, 13 and 20 generator threads for 4 overloaded workers | 25.7 (the generator's limit), 29.1, 27.3 and 20.3 Mpps delivered: the generator competes with the workers | |
| 4, 6, 8, 10 and 12 workers at 55 Mpps offered | 29.9, 40.8, 49-52, 48.0 and 41.0 Mpps; the last two are the generator's limit | |

Protection costs 2-9% on machine A and 11-23% on machine B. The unprotected node still logs, folds its counters and writes
its disk, so the workers run the same code, apart from holding packets. The protected run also has two replicas, which replay
and write on the same memory and hardware threads. That they are the difference is a guess: one host cannot separate them.

## Replay

Every replay thread used to scan the whole round for its own subscribers, and copied their records. On 16 threads that was 15
needless scans for each thread, and a first touch of the copies' memory. The threads now each divide a sixteenth of the round into
lists of pointers, then run their own, and a round is 32 MiB instead of 8. Cold takeovers went from 13.6-16.6 times live traffic to
50-64, or 24-30M records a second. The replayed seconds were early in a run and had only 0.5M records each; at the 1M of the busiest
seconds that is still over 20 times. The expiry pacing came in between, so the two were not measured apart.

## The first comparison with VPP

FD.io VPP 26.06 `nat44-ed`, unprotected, with its own packet generator, 8M UDP sessions in uniform random order and 64-byte
frames. Three runs on A, each of three windows, alternated with ftnat:

| | VPP, 4 workers | ftnat, `uniform.toml --workers 4` |
| --- | --- | --- |
| Mpps | 6.2, 5.0, 6.4 | 27.1, 23.5, 27.1 |
| Mpps for each core | 1.5, 1.3, 1.6 | 5.6, 4.9, 5.6, with the link, follower and disk threads counted |
| Bytes for each entry | 468 | 238 |

This overstated the gap, as does the "three to four" above. On a quiet host, and with each worker given only the flows that it owns,
VPP does 2.2-3.1 Mpps for each core. The table also leaves out the replicas' cores. journal/figures-0.2.0.md has the corrected comparison.
