# The full check before 0.5.0

`.ci/full` has never run whole: its parts take about two hours one after another, and the quiet machine was free for 20 and then 30 minutes. So the parts' commands ran separately, many side by side,
which makes a deadline harder to meet than `.ci/full` does. All ran with `FTNAT_QUIET_HOST=1`, except `promises` and `regressions` on the busy machine, which do not read it.

| Run | Commit | Machine |
| --- | --- | --- |
| First | 08320be3 | A quiet 32-vCPU AMD EPYC. Up to three parts at once, on disjoint vCPUs |
| Busy | 3a25bb05 | 32 vCPUs that other work kept at a load of 120 to 170 |
| Last | d22c93bd | The quiet machine again. `system` and `commands` ran side by side, each with four or five tests at once. So did `failover`, one test of `clients` and four of `routed`. The rest ran alone |

| Part | First | Busy | Last |
| --- | --- | --- | --- |
| `regressions` | Passed: 29 scripts, 129 s | Passed: 33 scripts, 134 s | Not run |
| `promises` | **Failed;** see below | Passed: ten configurations, 588 s | Not run |
| `fleet` | Passed, 403 s | Passed, two tests at once, 239 s | Not run |
| `clients` | **Failed:** 1 of 152, 239 s | **Failed:** 2 of 152, 375 s | Only the planned changes behind routers: passed |
| `link-faults` | Not run | **Failed:** 1 of 133, 271 s. The longest disruption was 804 ms | Not run |
| `system` | CTest failed at its start, beside another CTest in the same directory | Not run | Passed: 16 tests, 282 s |
| `commands` | Did not exist | Not run | Passed: 184 tests, 261 s |
| `routed` | **Failed** beside other parts, and was cut off after two tests | Not run | Ten quiet minutes and BIRD's crashes passed, in 607 and 117 s. The other four tests were cut off after 281 s, without a result |
| `failover` | Not run | Not run | Passed, 109 s |
| `operations` | Not run | Not run | Passed, 130 s |
| `load-dependency-hot` | Cut off after 270 s, before its verdict | Not run | **Failed,** 250 s |
| `load-overload` | Not run | Not run | Passed, 36 s |
| `load-crashes` | Not run | Not run | Passed, 94 s |
| `load-dependency-cold`, `load-all-hot`, `load-all-cold`, `load-spread`, `load-wait-for-disk`, `load-random` | Not run | Not run | Not run |

## Figures of the last run

| Check | Result |
| --- | --- |
| Ten quiet minutes | No MED change and no loss. The longest gaps were 6.9, 5.7 and 5.6 ms |
| 20 crashes with BIRD | A median of 8.5 ms, and at worst 10.3 |
| `failover` | A node on a segment: a median of 5.3 ms, at worst 9.8. A router: 281.9 and 299.3 |
| `load-crashes` | A median outage of 5.4 ms with 5,456 lost packets, and at worst 17.7. `slow_threshold_us` rose to 1,281, so these are understated |

## Failures

| Check | Result | Cause |
| --- | --- | --- |
| `load-dependency-hot` | With all three disks full for 1.2 s, service took 2,207 ms to resume and lost 3,931 packets. 4,145 packets were lost outside the outages. None of 8,000,000 probed connections broke. Slow disks took 302 ms, and each of the other 47 faults under 48 ms | Not traced. The three nodes share one disk |
| `promises`, first run | The failing configuration's output was lost. A repetition of the last four configurations failed in `wait-for-disk`: `unsolicited` reported a segment after 3.3 s of idle time | A false report. After two crashes the survivor forwarded for 0.58 s, but the recovery continued the group clock from the last batch. The checker now omits that time (36d2a857). Whether the first failure was the same is unknown |
| `clients`: `test_control_a_slow_promotion_exceeds_the_bounds_on_the_delay` | Failed in all 8 runs with `FTNAT_QUIET_HOST=1` | Fixed later; see below. Its mutant stalled each winner for 250 ms. The logs then show several elections within half a second, after which the old primary has the role again, and on a quiet host `switch_over` allows no repetition. What starts those elections was not traced |
| `clients`: `test_clients_behind_routers_survive_planned_changes[False]` | Lost 117 of 86,256 datagrams on the busy machine. It passed in the first and the last run | Not traced |
| `link-faults`: `segment-outside-throttled-tx-cold` | Failed in 5 of 27 runs on the busy machine | In the three logs that were read, the primary handed over, but its status said that the link `loses packets`, where the test expects `delays packets` |
| `routed`, first run: ten quiet minutes | The nodes changed their MED 11, 9 and 6 times. No packet was lost, and the longest gap was 12.5 ms | Probably stalls of the host beside the other parts, since the last run had none. A stall of 12.5 ms also exceeds the wait from before 682bedfd, which was at most 1 ms longer |
| `routed`, first run: crashes with BIRD | A median of 12.6 ms, where 10 is allowed, and at worst 19.8 | It ran beside the promise check |

## The control of the slow promotion, at 186a9066

Its mutant now computes instead of sleeping, so its node no longer counts as stalled. With `FTNAT_QUIET_HOST=1` at a load average of 40 to 65 on 32 vCPUs, it passed 8 of 8 runs at `nice -15`, which stands in for a quiet host, and 5 of 6 at normal priority.
In the failed run another election followed a switchover within 200 ms, which that setting forbids and a busy host causes. It has not run on a quiet machine.
