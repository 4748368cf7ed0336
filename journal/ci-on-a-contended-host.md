# CI fails on a contended host

[A later design](checks-that-can-fail.md) deleted the deductions that this entry describes.

**Found by** `.ci/run` at 3332d745. The hypervisor withheld CPU time, link threads were delayed for up to 114 ms, and the run took 2,077 s instead of about 950.
`System.faults`, `System.Fleet_changes`, the real clients and the tests under TSan failed. Only the first failure's output was kept.

The failures below are from repeating the bench's system tests on that host, with real-time threads that took another 10 to 35% of each CPU in bursts of up to 150 ms.

| Failure | Cause | Change |
| --- | --- | --- |
| The generator fell up to 2.3 s behind | The tests overloaded the machine's share, which was 7 to 25 of its 32 CPUs. Pinning does not divide that share: 11 busy loops on other CPUs raised a sleeping thread's worst delay in 3 s from 10-32 ms to 44-72 | CI's steps no longer overlap. `scripts/run-tests` measures the steal time, and runs fewer tests at once. A system test runs one to three groups at once, not seven or eight |
| Packets sent 50 to 200 ms before a kill or a pause were lost "outside the outages" | The check assumed that no packet is in flight for over 50 ms | Before a fault that may lose packets, stalls or the latency of earlier packets extend the 50 ms, as far as waits were measured |
| First packets were lost at the end of a fault of all disks | The test allows that loss, but the bench attributes it only if it starts within 1 s. Waiting packets left up to 1.6 s after the fault's end | It counts toward the fault if a stall lies between the fault's end and the packet's expiry, and the group was not protected by then |
| Two or three datagrams whose fragments reached different nodes were lost | Inferred from latencies of 236 ms or more: a report that is 250 ms late is void, as the manual says | That test accepts a loss that a stall follows, if a packet within 0.5 s took 200 ms |
| The kill of a cold replica lost 55 packets | Inferred: a false alarm had just elected it | It may lose packets if it was the primary, or an election ended in the 200 ms before |
| First packets were lost while a node restarted, with `disk_waits` | Inferred: the host's one disk stalled for all nodes | The suites of `System.faults` keep their files on a tmpfs. Their disk faults are injected |
| The generator fell 799 ms behind in a run of one group | Inferred: the hypervisor withheld its CPU | Stalls that cover a lag of at most 1 s within twice that time explain it |
| Three independent groups lost packets at surviving nodes within the same seconds | Inferred: one long stall of the machine. That is a second fault, and [a known issue](bugs/k39-stalled-host-loses-packets.md) | A single wait of 200 ms or more explains the losses around it |

A *stall* is one wait of about 50 ms or more, of one thread or one of the test's CPUs. The first version summed all waits and all CPUs' steal time, which gave 15 s in each second.
[An independent reviewer (a model)](loosened-checks.md#changes-for-a-contended-host) showed that several checks could then not fail. No wait excuses a violation, such as a broken connection.
