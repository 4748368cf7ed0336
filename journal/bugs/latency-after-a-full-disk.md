# The bench took the normal sync time for an outage

**Found** by `.ci/run` at 756e27b.

**How it showed.** With `wait_for_disk`, the bench failed its `resumption` check after a `full_disk` fault of the primary. No packet was lost or refused, and the longest latency was 14 ms.
But latency was still above the threshold, 2.8 ms, at the end of the measured period. Alone, one of eight runs measured 1,998 ms of raised latency.

**Cause.** The bench, not the node. The threshold was three times the median of each millisecond's highest latency. At 5,000 packets/s most milliseconds have no packet that waits for a
sync, so the threshold could be below the normal latency of those that do. They come often enough that the disturbance never ended.

With 3 ms added to each `fdatasync`, on a busy machine, first packets took 7 to 9 ms:

| Build | Fault | Runs that failed `resumption` or `outage` |
| --- | --- | --- |
| b039deb | `full_disk` | 2 of 3 |
| b039deb | A clock jump of 0 s | 3 of 3 |
| 0.3.0 | `full_disk` | 1 of 6 |
| With the fix | `full_disk` | 0 of 12 |

**Fix.** The threshold is also three times the median over the milliseconds that have a first packet and precede the first fault. A fault cannot raise that median. At the stated load
every millisecond has a first packet. The system test keeps that run's disks in `/dev/shm`, since other tests change the host disk's sync time during the run.

That threshold at first applied to steady packets too, [which was too loose](../loosened-checks.md#the-benchs-threshold-for-first-packets).

**Tests.** `OutageAnalysisTest.OnlyARiseInTheLatencyOfRareFirstPacketsIsAnOutage` fails without the fix. `test_wait_for_disk_loses_nothing_while_the_primarys_disk_is_full` is no expected failure any more.

**Cost.** At low rates `slow_threshold_us` can be higher than before.
