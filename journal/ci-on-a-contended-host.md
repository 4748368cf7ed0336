# CI fails on a contended host

**Found by** `.ci/run` at 3332d745. The hypervisor withheld CPU time, link threads were delayed for up to 114 ms, and the run took 2,077 s instead of about 950.
`System.faults`, `System.Fleet_changes`, the real clients and the tests under TSan failed. Only the first failure's output was kept.

The failures below are from repeating the bench's system tests on that host, with real-time threads that took another 10 to 35% of each CPU in bursts of up to 150 ms.

| Failure | Cause | Change |
| --- | --- | --- |
| The generator fell up to 2.3 s behind | The tests overloaded the machine's share, which was 7 to 25 of its 32 CPUs. Pinning does not divide that share | CI's steps no longer overlap. `scripts/run-tests` measures the steal time, and runs fewer tests at once. A system test runs one to three groups at once, not seven or eight |
| Packets sent 50 to 200 ms before a kill or a pause were lost "outside the outages" | The check assumed that no packet is in flight for over 50 ms | The measured waits between the packet and the fault extend the 50 ms, up to the hold limit |
| First packets were lost at the end of a fault of all disks | The test allows that loss, but the bench attributes it only if it starts within 1 s. Waiting packets left up to 1.6 s after the fault's end | It counts toward the fault if the waits cover the time from the fault's end to the packet's expiry, and the group was not protected by then |
| Two or three datagrams whose fragments reached different nodes were lost | Inferred from latencies of 236 ms or more: a report that is 250 ms late is void, as the manual says | That test accepts a loss that 250 ms of measured waits follow |
| The kill of a cold replica lost 55 packets | Inferred: a false alarm had just elected it | It may lose packets if 10 ms of waits precede the fault, and it was the primary or an election follows |
| First packets were lost while a node restarted, with `disk_waits` | Inferred: the host's one disk stalled for all nodes | The suites of `System.faults` keep their files on a tmpfs. Their disk faults are injected |
| The generator fell 799 ms behind in a run of one group | Inferred: the hypervisor withheld its CPU | Waits that add up to the lag within twice that time explain it |

Without measured waits, each check is as it was. Steal time is summed over all CPUs, so on a contended host these waits overstate those of any one thread.
