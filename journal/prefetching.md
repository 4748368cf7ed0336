# Table layout and prefetching

## Limits of the machine

A 32-vCPU AMD EPYC virtual machine: a dependent miss in 1 GiB takes 295-308 ns even on huge pages, a prefetched random
line 7-9 ns on one core and 10 ns on eight, and a line from another core 250 ns. A packet needs its header (written by
another core), an index bucket and a connection: about 30 ns of memory time. Parsing, the checks and the rewrite are about
330 instructions. The vCPUs are hardware threads; one whose sibling is busy runs at half speed (`traffic-generator.md`).

## Attempts

`packet_path_benchmark`, one thread, 8M connections in uniform random order. The machine was compiling during all of
these, so differences under 10% mean little.

| Version | Forward a packet | Replay a record |
| --- | --- | --- |
| A rolling pipeline: each iteration prefetches for a packet 16 ahead | 79-98 ns | 458-548 ns |
| Stage after stage, with the prefetches in tight loops | 76-84 ns | 357 ns |

The first guess was that the rolling pipeline would hide the misses behind the computation. The profile had 60% of the
samples on the two prefetch instructions. A prefetch that misses the TLB does not retire until its nested page walk
ends, and with 330 instructions between prefetches only one or two walks are in flight: about 28 ns each. In a tight loop
they took 10 ns each in the same profile, near the 8 ns of the roofline. Part of the gain reappeared as stalls on the
first loads.

**16-bit tags.** With twelve 8-bit tags in a bucket, about 2.5% of packets (computed) predicted a wrong slot or had spilled,
and took the slow path with no prefetch. Buckets now have ten 16-bit tags, at 5 B more for each connection. In the
profile of `uniform.toml`, `find_connection` fell from 9.7% of `process_burst`'s samples to 3.1%.

**Matching the tags.** The commit "Try scalar, AVX2 and AVX-512 tag matching" selects the instructions once for each burst,
and times that stage in TSC cycles for each packet. Three alternated runs each:

| | Scalar loop | SSE2 | AVX2 | AVX-512 |
| --- | --- | --- | --- | --- |
| `packet_path_benchmark` on an idle EPYC of family 25: the stage | 39.3, 39.9, 40.5 | 18.6, 18.3, 18.7 | 15.5, 16.6, 15.6 | Not on that CPU |
| The same: a whole packet (ns) | 76.7, 76.2, 77.0 | 66.7, 65.8, 66.4 | 66.3, 66.3, 65.7 | |
| `uniform.toml --workers 4` at 16 Mpps there: the stage, median of six samples | 54, 53, 58 | 40, 41, 46 | 36, 38, 31 | |
| The benchmark with 1M connections on a busy EPYC of family 26: the stage | 38.0, 42.3, 36.9 | 9.1, 9.4, 7.1 | 6.7, 5.5, 8.4 | 8.8, 8.3, 5.9 |
| The same: a whole packet (ns) | 68, 81, 64 | 55, 58, 49 | 58, 47, 57 | 63, 63, 49 |

Vectors save 10 ns a packet over the loop. AVX2 shortens the stage by about 3 more cycles in the benchmark, and that does
not show in the whole packet. SSE2 is part of every x86-64, so it stays, with no run-time dispatch.

**No gain.** Each of these was tried by itself:

| Attempt | Result |
| --- | --- |
| `-march=x86-64-v3`, `-flto`, and both | 74-80, 73-75 and 63-82 ns a packet against 76-82, and 4.9-6.1 s against 5.3 s to replay 16M records. Four copies ran at once |
| Stages over 32, 64 or 128 packets instead of 256, to stay in the L1 cache | Medians of 100 interleaved samples on a busy host: 119, 106 and 102 ns against 103 |
| Non-temporal prefetches for buckets and connections | 104 ns against 103 |
| The connection's prefetch inside the loop that matches the tags | 120 ns: 25 instructions between two prefetches are already too many |
| No prefetch for the bucket, as a control | 162 ns |

**Not built:** the connection inside the bucket, once for each direction. It saves one miss of about 10 ns and needs
about 70 B more for each entry, which the memory target does not have.

## Where the time goes now

In `uniform.toml` with 4 workers, a worker alone on its core spends about 52 ns a packet in `process_burst` and 60-85 ns
in all. A worker that was saturated spent 95 ns in `process_burst`, with the same distribution over the instructions:
40% on the three prefetch loops and the rest spread evenly. That is a busy sibling, not a hot spot. The slowest of the
workers over a whole trial sets the rate at which nothing is lost. That was first taken for the reason why searches
ended at half of what short runs sustained. The larger reason was [a burst of expiries](expiry-pacing.md).

At 36 Mpps the four workers spend 63% of their time in `process_burst`, 11% in the rings, and most of the rest on the
0.8M state changes a second. The link, follower and disk threads add 0.8 of a core.
