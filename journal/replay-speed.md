# Replay's speed

## Problem

At the load of `carrier.toml`, a returning node replayed 15.8 s of backlog in 14.5 s, on nine threads. That is about 7M records a second, while one thread of a replica that keeps up replays 4M.
In `connection-storm.toml`, replay's threads waited for a CPU about as long as they ran.

## Method

A temporary patch wrote the committed log of a real run to a file: `carrier.toml` with 2.5M live connections, 7 Mpps and an eighth of the timeouts, which gave 5.2 GB and 83M records. A test program replayed its
first half, and then alternated the settings every 24 MB. The machine had 32 vCPUs (AMD EPYC) and a load average of 25 to 55, so only the CPU times mean much.

## The limit

| | ns |
| --- | --- |
| A random line of 3 GB, with any kind of prefetch in a tight loop, or with plain loads | 21 to 25 |
| A record's 5.5 lines, counted from the prefetcher: 8 for an opening or an expiry, 1 or 2 for an update | **115 to 140** |
| One thread, measured: the best and the median sample | 178 and 300 |

The page walks of a virtual machine set that rate, not the memory: a prefetch gains at most a fifth over a load. [The same loop](prefetching.md) took 8 ns on another host.
The prefetches are 40% of replay's time, and they do not overlap with its computation, since an instruction that waits for a page walk does not retire. So one thread is within a factor of 1.5 to 2.5 of the limit, and
the loss was in the division among threads.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| A lane ran each division's records by themselves, and the lane count followed the workers, not the threads. So a group had about 16 records instead of 64, and nothing prefetched the first group's bytes | `RecordGroup`'s constructor had 16% of the samples, on its first load | A lane joins its divisions, and prefetches its first group. There are four lanes for each thread. The constructor has 5.5% |
| Each round woke the threads twice | | A thread polls for 50 us before it sleeps |
| From a lag of 2,500 records for each own CPU, under a millisecond of work, *all* threads moved to a set with the workers' CPUs for 50 ms. In the storm that gained one thread | That held in 40 to 100% of the storm's steps, and steps took 5 to 8 ms. A thread that loses its CPU in a lane stalls the round | Only further threads use the workers' CPUs, from 16,000 records for each own thread, and they yield before each lane |
| A node that catches up used the steps of one that may take over at any moment | 160 KB for each thread took 8 to 14% more CPU time than 512 KB | It uses 512 KB until it is ready |

| CPU time for each record, median ns | 1 thread | 2 | 4 | 8 | 8, with steps of 512 KB |
| --- | --- | --- | --- | --- | --- |
| Before, two runs | 314, 329 | 471, 464 | 537, 604 | 601, 657 | 514, 580 |
| After | 302 | 362 | 416 | 446 | 408 |

With the other changes in place, leaving out the join alone made no difference at eight threads (444 ns), and two lanes for each thread gave 461. So the lane count, the first prefetch and the polling have the gain; they were not measured apart.
The join stays for nodes with more threads, whose lists shrink with the square of that count.

A returning node's catch-up and the load after a power loss were not timed with this change alone.

## Wrong guesses

- **The deferred records, which one thread runs last, are the serial part.** They were under one in a thousand, and took 0.1 ns for each record.
- **Replay needs more threads.** It is limited to the workers' count plus one, and eight threads wasted half of their time.

## Not built

| Idea | Why not |
| --- | --- |
| Prefetches for the next group between the records of this one | [Tried before](prefetching.md), and slower. Each record also has locked instructions, which wait for the walks |
| No index updates during a catch-up, and one rebuild at its end | It saves 8 of a connection's 19 lines. But a record's checks read the indexes, and the row checker needs them once the node is ready |
