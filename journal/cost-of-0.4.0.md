# What the fixes of 0.4.0 cost

`ftnat bench workloads/kenmare-failover.toml` at the stated load, alternated with 9639e88, each with its own bench, on a 32-vCPU virtual machine (AMD EPYC).
The fixes were timed together, not one by one. "Withheld" is the time for which the vCPUs waited for the host's CPUs in that run.

| Commit | Withheld | Verdict | Outages of the two crashes | Median latency; of first packets | Cores |
| --- | --- | --- | --- | --- | --- |
| 9639e88 | 455 s | Failed `loss` and `counters` | 16.5 and 67.7 ms | 93 us; 7,274 us | 16.6 |
| cf21fd1 | 100 s | Failed `outage` | 3.9 and 1,333 ms | 4.0 us; 74 us | 19.6 |
| 9639e88 | 169 s | Passed | 8.8 and 19.9 ms | 3.4 us; 66 us | 19.6 |
| cf21fd1 | 124 s | Passed | 5.9 and 51.4 ms | 4.3 us; 78 us | 19.6 |
| 9639e88 | 119 s | Passed | 3.6 and 9.9 ms | 3.4 us; 62 us | 20.0 |
| cf21fd1 | 58 s | Passed | 19.3 and 3.8 ms | 3.2 us; 62 us | 20.2 |

The host was too contended to resolve a small cost. The outage of 1,333 ms lost 52,803 packets, about 10 ms of traffic, so most of it was high latency. Its cause is unknown, and a regression is not excluded.

A second series ran on a quieter host. All six runs passed.

| Commit | Withheld | Outages of the two crashes | Median latency; of first packets | Cores | First packets that waited for a disk |
| --- | --- | --- | --- | --- | --- |
| 9639e88 | 152 s | 3.9 and 3.8 ms | 3.1 us; 57 us | 20.2 | 985 |
| 224a7d5 | 10 s | 3.7 and 3.8 ms | 3.2 us; 61 us | 20.4 | 1,147 |
| 9639e88 | 8 s | 2.8 and 2.9 ms | 2.9 us; 58 us | 20.3 | 941 |
| 224a7d5 | 2 s | 2.8 and 14.8 ms | 2.9 us; 59 us | 20.3 | 2,645 |
| 9639e88 | 8 s | 3.8 and 2.8 ms | 2.8 us; 52 us | 20.3 | 1,191 |
| 224a7d5 | 1 s | 2.8 and 11.8 ms | 2.6 us; 52 us | 20.3 | 2,478 |

Latency and CPU time show no cost. The second crash's outage was 12 to 15 ms in two of three runs, with the same loss as the short ones; the cause was not traced.
More first packets wait for a disk, perhaps because the log on disk now has the traffic counts. The tunnel, AF_XDP, `"spread"`, `wait_for_disk` and the highest rates were not timed.

One run of `System.faults` with `"spread"` took 1,293 ms to resume after `small_mtu` with one peer cut off. That test then accepted any failed `outage` check. The cause was not traced.

A third series, with the later fixes of the pool, held frames, fragments, fetches and elections, ran on a quiet host. All six runs passed.

| Commit | Withheld | Outages of the two crashes | Median latency; of first packets | Cores |
| --- | --- | --- | --- | --- |
| 9639e88 | 3 s | 3.8 and 13.9 ms | 2.8 us; 53 us | 20.3 |
| a4c2eb6 | 2 s | 2.9 and 2.8 ms | 3.0 us; 60 us | 20.4 |
| 9639e88 | 2 s | 2.8 and 3.8 ms | 2.7 us; 56 us | 20.2 |
| a4c2eb6 | 0 s | 3.9 and 2.8 ms | 2.6 us; 48 us | 20.3 |
| 9639e88 | 1 s | 3.9 and 10.8 ms | 2.6 us; 54 us | 20.3 |
| a4c2eb6 | 0 s | 2.8 and 9.8 ms | 2.7 us; 60 us | 20.3 |

It shows no cost. The second crash's longer outages occur at 9639e88 too.

A fourth series adds the later fixes of the probes, handovers, held copies and heartbeats. Each run of `kenmare-failover.toml` was followed by one of `crashes.toml`, and "Withheld" covers both. All twelve passed.

| Commit | Withheld | Outages of the two crashes | Packets lost in them | Longest outage of `crashes.toml` |
| --- | --- | --- | --- | --- |
| 9639e88 | 22 s | 3.8 and 2.8 ms | 1,775 and 1,666 | 15.8 ms |
| 9aa123f | 2 s | 3.8 and 3.8 ms | 1,870 and 1,718 | 9.0 ms |
| 9639e88 | 2 s | 3.8 and 9.8 ms | 1,813 and 1,716 | 15.2 ms |
| 9aa123f | 2 s | 3.8 and 2.8 ms | 1,682 and 1,635 | 8.8 ms |
| 9639e88 | 1 s | 2.8 and 2.8 ms | 1,704 and 1,633 | 12.3 ms |
| 9aa123f | 1 s | 3.8 and 2.7 ms | 1,780 and 1,480 | 14.7 ms |

Outages and losses show no cost. A pair of runs took 277 to 291 s against 254 to 280 s; the cause was not traced. The bench waits for `protected` between two crashes, so a slower rejoin would explain it.

A fifth series adds the hold queue's overflow and the heartbeat's flag for a clean start, with `kenmare-failover.toml` alone. All six runs passed, and show no cost.

| Commit | Withheld | Outages of the two crashes | Packets lost in them | Duration of the run |
| --- | --- | --- | --- | --- |
| 9639e88 | 157 s | 20.5 and 6.8 ms | 24,127 and 10,305 | 99 s |
| deeb030 | 29 s | 3.8 and 6.8 ms | 1,712 and 1,718 | 83 s |
| 9639e88 | 2 s | 2.8 and 2.9 ms | 1,777 and 1,618 | 82 s |
| deeb030 | 0 s | 2.8 and 3.8 ms | 1,578 and 1,833 | 81 s |
| 9639e88 | 0 s | 2.8 and 8.8 ms | 1,601 and 1,766 | 81 s |
| deeb030 | 0 s | 2.8 and 2.9 ms | 1,713 and 1,488 | 81 s |

A sixth series adds the wait for the longer log at a start, and the later fixes of fetches, held fragments and probes. All six runs passed.

| Commit | Withheld | Outages of the two crashes | Median latency; of first packets |
| --- | --- | --- | --- |
| 9639e88 | 15 s | 3.8 and 2.8 ms | 2.9 us; 64 us |
| 42677b9 | 6 s | 3.8 and 3.7 ms | 3.1 us; 63 us |
| 9639e88 | 2 s | 3.8 and 13.8 ms | 2.8 us; 50 us |
| 42677b9 | 2 s | 3.8 and 2.8 ms | 3.1 us; 60 us |
| 9639e88 | 2 s | 2.9 and 2.8 ms | 2.6 us; 53 us |
| 42677b9 | 0 s | 3.7 and 2.8 ms | 2.8 us; 48 us |

The median latency is about 0.2 us higher, and the highest latency was 32 to 53 ms against 24 to 35 ms. The cause was not traced.

A seventh series, at e1d28a6, had a contended host and resolves no cost.

| Commit | Withheld | Verdicts | Longest outages |
| --- | --- | --- | --- |
| 9639e88 | 173, 232 and 201 s | All passed | 190.8, 14.4 and 20.1 ms |
| e1d28a6 | 379, 110 and 246 s | The first failed: the generator fell 519 ms behind, and 69,368 packets were lost outside the outages | 46.2 and 7.8 ms in the other two |

An eighth series, at d1d581c, had a quiet host except for its first run. All six runs passed.

| Commit | Withheld | Outages of the two crashes | Median latency; of first packets |
| --- | --- | --- | --- |
| 9639e88 | 38 s | 3.7 and 21.8 ms | 4.0 us; 73 us |
| d1d581c | 7 s | 3.8 and 3.7 ms | 3.6 us; 66 us |
| 9639e88 | 2 s | 2.9 and 17.9 ms | 3.3 us; 54 us |
| d1d581c | 1 s | 4.8 and 19.8 ms | 3.5 us; 71 us |
| 9639e88 | 2 s | 3.8 and 3.8 ms | 3.2 us; 65 us |
| d1d581c | 0 s | 2.9 and 9.8 ms | 3.2 us; 57 us |

The highest latency was 29 to 92 ms against 23 to 47 ms.

## Other workloads

Three runs each, alternated, on a quiet host except for the first run of 9639e88.

| Workload | 9639e88 | 5ef77f0 |
| --- | --- | --- |
| `crashes.toml`, 30 crashes | All pass; outages of 1.8 to 16.5 ms | All pass; 1.9 to 11.9 ms |
| `connection-storm.toml`, outage | 21, 23 and 63 ms | 21, 183 and 2,003 ms; the last run fails, also for [misordered packets](bugs/restored-copy-is-misordered.md) |
| The same, first packets refused | 0, 0 and 0 | 1,757, 201,137 and 175,024 |

So the storm has become worse. [A later entry](bugs/k38-crash-in-a-storm.md) examines the candidates: the replicas' rate probes, the log's 4 KiB messages, and the counts on disk. A series of 99a5114 against
ccf33ef, on a contended host, could not tell: all eight runs failed, with outages of 3.5 to 7.0 s and 3.9 to 6.1 s.
