# K38: the outage of a crash in a storm lasts until the storm ends (partly fixed)

**Found** in the project's own runs of `workloads/connection-storm.toml`. All runs below are on 32-vCPU virtual machines (AMD EPYC).

**Cause.** The workers' long bursts made the link task [seal a batch only every 300 us](../link-batching.md), a rule meant for steady packets. In a storm most packets wait for a commit. So a first packet's median was
0.9 ms, before the crash too, and hardly any 3 ms had no packet above the 1 ms that ends an outage.

**Fix.** A worker reports no backlog while it holds over a third of its frames. `WorkerTest.ABacklogOfOpeningsDoesNotDelayTheBatches` fails without that.

| Alternated | 9639e88 | With the fix |
| --- | --- | --- |
| Outage (ms) | 2,002; 2,044; 23; 2,013; 2,002 | 871; 513; 183; 20; 4 |
| `slow_threshold_us` | 1,000 | 1,000; 4,632; 5,922; 1,000; 1,000 |
| Median of first packets (us) | 967; 991; 901; 1,327; 852 | 393; 324; 516; 590; 291 |
| Dropped as `overload` (thousands) | 200; 312; 0; 795; 0 | 1,481; 590; 1,467; 1,431; 0 |
| `hold_timeout` (thousands) | 0 | 49; 0; 49; 0; 49 |
| Failed checks | `outage`, four times | `loss`, in the last run: 278,003 first packets |

Each ran with its own bench, and the newer one's threshold also follows the latency before the fault.

**Cost.** In a storm each link thread takes a whole core, instead of 60 to 90% of one.

## Open: more refusals than 9639e88

Nearly all refusals come from replay's back pressure. The machine is at its limit: at `--scale 0.5 --workers 8`, 9639e88, b039deb and the fix each refused nothing, with outages of 3 to 5 ms.

| Candidate | Result |
| --- | --- |
| The rate probes and the 4 KiB messages | The link threads took 74, 86 and 70% of a core, against 69, 90 and 69%. No run was made without them |
| New work in the workers | About 3% of their samples in `perf`: the pairing, the RST times, and the copy of each refusal. A small copy no longer allocates, and the hold queue has eight times the buckets; neither was timed alone |
| The disk | In 8 of 15 runs with counts on disk, syncs became so slow that disk waits reached the hold limit. That happened in none of 9 runs of 9639e88, and neither of 2 without the counts. The three nodes write about 700 MB/s to one virtual disk. That the counts exhaust a budget of that disk is a guess. 9639e88 would also have stopped waiting for it after 500 ms, which can bind a port twice |
| Replicas' workers that sleep between replay's lanes, or do not ask for them | No gain in single runs |

Refused connections are retried, and the generator then falls up to 0.8 s behind, which it reports as latency.

## Runs without the counts on disk

Six alternating rounds on one machine: 9639e88, 413c9ca8, and 413c9ca8 with no counts in the disk's log. In the first two, the 32 vCPUs together waited about 41 to 68 s for the host in each run, and in the others under 7 s.

| | 9639e88 | 413c9ca8 | Without the counts |
| --- | --- | --- | --- |
| Dropped as `overload`, contended (thousands) | 2,674; 1,882 | 3,924; 2,260 | 9,585; 10,837 |
| The same, quiet | 82; 264; 0; 0 | 546; 0; 0; 52 | 0; 252; 0; 779 |
| `hold_timeout` (thousands) | 0 | 0 | 300 and 1,240 when contended, else 0 |
| Outage, contended (ms) | 2,815; 2,203 | 2,262; 2,146 | 4,306; 4,721 |
| Outage, quiet (ms) | 2,002; 2,001; 22; 2,002 | 920; 4; 4; 10 | 9; 440; 4; 744 |
| Written in a quiet run (GB) | 9.7 to 13.5 | 12.1 to 12.2 | 9.7 to 9.9 |

The counts add a quarter to the writes, but leaving them out saved no refusal, so nothing was changed. No run with the counts reached the hold limit. The host's contention decides far more than the version does.
The largest count of each condition is still higher than that of 9639e88, but these runs are too few to show a difference.

## Open: refusals prolong an outage

An overloaded group refuses all new connections for some milliseconds at a time. The bench gives each such interval that starts within 1 s of a fault to that fault. At `--scale 0.5 --workers 3` the outage was 1,104 ms, although
established connections lost only 1,511 packets and had a p99 of 2.2 ms. Admitting one connection in every millisecond would pass the check and help nobody, so it was not built.
`crash_in_storm_is_slow` is the expected failure.
