# The packet rate when every node can forward

## Problem

`uniform.toml --workers 4 --find-max-rate --hold-connection-rate` passed 17.8 Mpps for 2 s, where 0.2.0 had passed 22.5-27.7, and held only 13 Mpps for 20 s.

Machine A is a Zen 5 VM that was compiling throughout (load average 20-60). There the same binary varied by 40%, so variants were switched inside one process, or
ran at the same time on the same CPUs. Machine B is an idle Zen 3 VM. Both have 32 vCPUs. *Wait* is the time for which a run's vCPUs waited for the host.

## Result

Five alternated searches on B. Each version ran its own bench, and **some of the changes below are to the bench and its generator**, so the nodes alone are probably further apart.
Each search but the last was stopped after its 2 s trials, without a verdict. The last passed, with no violation.

| | 0.2.0 | Now |
| --- | --- | --- |
| Best 2 s trial (Mpps) | 23.8, 19.8, 20.0, 21.1, 23.5 | 20.7, 18.7, 19.8, 18.1, 19.8 |
| Median | 21.1 | 19.8, which is 94%. The target of 95% is **missed** |
| Wait (s) | 1.8, 0.2, 0.2, 0.3, 0.3 | 0.8, 4.0, 0.5, 0.9, 0.3 |

These are single runs from the same series:

| Target | Measured | Wait (s) | Verdict |
| --- | --- | --- | --- |
| 3 times VPP's 2.2-3.1 Mpps for each core | 19.8 Mpps for 20 s, p99 770 us, on 8.15 cores: 2.4. VPP was not run again | 0.3 | Missed |
| With one worker, `"spread"` carries 2.2 times `"primary"` | 11.3 and 6.5 Mpps for 2 s, without waiting entries: 1.74 | 0.5, 4.0 | Missed |
| A first packet with `"spread"` takes under 100 us | Median 135 us at the reference load | 0.8 | Missed |
| A snapshot adds at most 100 us to a burst's p99.9 | 9.2 us without and 8.7 with, at that load; 57 and 62 us at 19.8 Mpps | 0.8, 0.3 | Met |
| A node forwards within 3 s | The warm-up began after 2.9, 1.5, 1.4, 1.7 and 1.5 s. On A it took up to 50 s | | Met on B |
| `kenmare.toml` holds 60 Mpps; `"spread"` with a node down | Not run | | |

## Profile

Cores of four workers on A, with the full table. The steady path had not become slower: the loss was a cost for each state change, 0.8M a second whatever the packet rate.

| Part | 0.2.0 at 22 Mpps | After the first two changes, at 18 Mpps |
| --- | --- | --- |
| Steady packets | 1.8 | 1.8 |
| Rings and idle polling | 1.35 | 0.9 |
| Holding, requests, answers, the translator | 0.03 | 0.25 |
| Transactions, expiry and the rest | 0.8 | 0.95 |
| The shedder's samples | 0 | 0.06 |

Two things multiply that difference. A backlogged worker is slower, since its frames are no longer in a cache, so it does not recover. And the search never
returns to a rate that has failed.

## Changes

| Change | Its own gain, on A |
| --- | --- |
| `copy_bytes`: libstdc++ 12 compiles `std::ranges::copy` from a const range to a loop over bytes | One such loop was 1% of a worker. The others, on the link thread too, were not timed |
| A prefetch stage for keys that spilled from their bucket, and 8 filter bits for each bucket of the hold queue | `find_connection` fell from 5.2% of a worker to 2.6%, and the four functions that a false match ran from 5.6% to under 3%. Not measured apart, nor at the same load |
| Stages over 64 packets, not 256 | A backlogged worker's step: 134 to 127 ns a packet. [The microbenchmark](prefetching.md) had shown no gain: its headers are always cached |
| Counts without a call and a reload | 2.1% of a worker before, 1.1% and the inlined part after |
| A replica polls only if its batches come that fast. Batches are collected from bursts of 16, not 48 | Three link threads at 12 Mpps on 2 workers: 2.2 to 1.5 cores |
| While collecting, the link thread waits in `poll()` and not in a sleep | First packets at 13 Mpps: 778 to 414-446 us, for 0.55 of a core more. The interval then went from 200 to 300 us. On B the p99 at 14 Mpps fell from about 1,000 us to 600-840 |
| One send for each peer and step, after the workers have their messages | `"spread"`, first packet's median: 133 to 109 us, single runs |
| A batch waits 10 us for the answers to new requests | 109 to 97 us, single runs. B's 135 us has no run of the old code beside it |
| Bench: 8,192 ring buffers in use, not 16,384, for up to 4 workers | Two backlogged workers: 13.0, 13.4, 14.0 and 12.8 Mpps with 2,048, 4,096, 8,192 and 16,384 |
| Bench: bursts above 2.5 Mpps for each worker | On B, 14.6 to 16.8 Mpps, together with cheaper transactions. On A it showed no gain |
| Generator: no branch on a packet's direction or protocol | 4% |
| Generator: bindings are prefetched in one loop | 12% with one new connection in six packets |
| Generator: packets that became due during its own pause wait longer for room | After a SIGSTOP of 200 ms, 0 packets lost instead of 55,976 |
| Compiled format strings for addresses | A line of `ftnat connections`: about 800 to 340 ns, in a copy of that code. A listing of 20M was not timed again |

## What failed

| Attempt or guess | Result |
| --- | --- |
| "Overload control refuses too early" | With a threshold of 12 ms instead of 3, B passed 14.6 Mpps against 14.3. The workers' backlog was real |
| "It is the replicas" | With `replication.enabled = false`, B passed 18.3 Mpps against 16.8 |
| "The first high trial fails on the timers that became due during the warm-up" | The series above repeated the first failed rate whatever its loss. No such trial passed, so that was removed |
| 10 generator threads instead of 13 | 15.4 against 16.8 |
| 32,768 buckets in the hold queue, written without a read | The miss moved to the next load that waited for the store: 2.5% of a worker |
| A software pipeline over groups of 64, 32, 16 or 8 | 99, 97, 99 and 114 ns, against 95 without it and 101 for 256 |
| Loads instead of prefetches | 108 against 101 ns |
| The next group's headers prefetched before or inside the last stage | A step: 130 and 145 ns against 127 |
| Non-temporal prefetches of buckets | 124 against 127 ns. Not kept: skewed traffic needs them cached, and that was not measured |
| `-O3` and more inlining for the generator | 5%, within the noise |

## What is left

The [roofline](throughput-targets.md#roofline) of 12 Mpps for each core assumed 8 ns for a line and a whole core for each worker. Beside a running generator, a bucket and a
connection take 20 ns each on A, and on B a worker spends 200 ns on a packet in all.

Half of the 8.15 cores are not the primary's workers. In an overloaded run at 15 Mpps on an idle VM, each link thread took 0.4 of a core, each `dispatch` thread 0.4, and each replica's replay 0.4.
Even without them, 4.9 Mpps for each worker would miss the target. Untried: sorting some tens of milliseconds of counts by counter before folding them, which costs 6 ns a packet on each node on A, and vector
instructions for parsing and rewriting, which are a third of the steady path.

With `"spread"` the link threads spend over 40% of their time in TCP sends. With one worker, the primary's also runs every state change, so equal shares of the traffic cannot give three times the rate.

At 5 packets a second, with the bench polling its status, the primary took 0.20 cores against 0.16 for 0.2.0, in one run each on A. The difference is the link thread, 0.11 against 0.07, whose
largest cost is sleeping and waking. It now sends a heartbeat every 0.5 ms.
