# Traffic counters: folded from the log, or updated in place

## Problem

A packet that only reads logs 6 bytes, and each node's follower adds them to the subscriber's counters. On the primary that
takes 0.5 of a core at 25 Mpps. A worker could add them itself.

## Options

The commit "Try traffic counters updated in place" has both alternatives. The method and its limits are those of
[log-transport.md](log-transport.md#method). A worker adds a whole traffic record at a time, with a prefetch loop and then two atomic additions for each packet.

| Rate search | Mpps | Primary's cores | Follower's | Mpps for each core |
| --- | --- | --- | --- | --- |
| Folded by the follower | 21.7, 26.9, 23.4 | 5.17, 5.25, 5.24 | 0.49, 0.55, 0.47 | 4.2, 5.1, 4.5 |
| In place, and logged for the replicas | 16.0, 24.2, 21.7 | 4.74, 4.68, 4.79 | 0.06, 0.05, 0.06 | 3.4, 5.2, 4.5 |
| In place and not logged | 19.5, 26.4, 23.4 | 4.76, 4.49, 4.77 | 0.05, 0.04, 0.05 | 4.1, 5.9, 4.9 |

| Stated load, in us | First packet's median | First packet's p99 | p99 of all packets |
| --- | --- | --- | --- |
| Folded, series 1 | 47, 50, 48 | 205, 1,147, 2,294 | 104, 414, 950 |
| In place and logged, series 1 | 42, 45, 49 | 129, 137, 117 | 79, 83, 76 |
| Folded, series 2 | 38, 41, 50 | 104, 133, 137 | 58, 62, 82 |
| In place and logged, series 2 | 41, 35, 40 | 135, 100, 103 | 75, 56, 57 |

The first series suggested a large gain in the p99. It did not repeat in random order on a quiet host.

## Choice

Folding stays. Counting in place moves the work to the workers and does not remove it: the packets for each core are the
same, and the highest rate was lower in all three rounds, by 7-26%. A snapshot's counts would also no longer be exactly
those of its cut, so a node that loads it would count some packets twice or not at all.

Without the log entries the median gain is 10% for each core, less than the runs vary, and a takeover would lose all counts since the
replica's last snapshot.

## Making the fold cheap

Every node still folds every count, since a count must reach a second machine within a millisecond, and a window that short merges only 1% of uniform traffic. Inside a node a count took 15-22 ns,
nearly all of it one cache miss and page walk in a table of 64 MB.

| ns for a count, 4M counters, in a microbenchmark | Xeon with 300 MB of L3 | Zen 3 |
| --- | --- | --- |
| 16-byte rows, 256 write prefetches and then their additions (before) | 4.6 | 9.6 |
| The same with a prefetch into L2, 64 entries ahead | 4.3 | 6.4 |
| Partitions of 16,384 rows, each with a buffer of 16,384 counts | 4.8 | 7.1 |
| The same with 32,768 counts | 4.8 | 5.3 |
| 4-byte deltas, with that prefetch (chosen) | 3.8 | 3.6 |

The partitions were built first, since they cannot miss a cache. At 13.5 Mpps on Zen 3 they took the three `dispatch` threads from 0.89 to 0.71 cores, which is still 12 ns a count:
reading the rows in sequence was slower than expected. They also made every reader scan a buffer. A delta needs no such thing, and no counter lags.

Inside the nodes the gain is smaller than in the microbenchmark. On Zen 3 the three `dispatch` threads took 0.73 and 0.77 cores at 16 Mpps, which is 16 ns for each packet and node with all
their other work. With 16-byte rows they took 0.89 at 13.5 Mpps, which is 22 ns. These are single runs on different hosts.
