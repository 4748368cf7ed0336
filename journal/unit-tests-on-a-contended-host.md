# C++ tests that failed on a contended host

[A later design](checks-that-can-fail.md) deleted the deductions that this entry describes.

**Found** by CI, on a host whose hypervisor withheld half of the CPU time. The tests with threads or clocks were then run on six CPUs of such a host, beside builds or beside real-time
threads that took another 20 to 40% of each CPU. No failure showed a wrong answer of a node.

| Test | How it showed | Cause | Change |
| --- | --- | --- | --- |
| `OperationsReloadCheck.ARecoverySucceedsWithAFileWhoseLogIsTooSmallForTheSavedPolicy` | Not protected within 30 s under TSan | The start is bound by the CPU | `wait_until` and `run_program` keep their timeouts, but deduct the measured waits for a CPU (`tests/base/cpu_waits.h`) |
| `OperationsElections.ASlowReloadEnds` | The reload did not end in 120 s under TSan | From reading: an attempt must fit into one epoch, which lasted 1 s | An epoch lasts 1 s after the same deduction |
| Six tests of `tests/traffic/traffic_run_test.cpp` | Wrong rates, outages and refusals under ASan | The generator, the mock NAT or the test's own thread did not run for much of a period of 0.5 s | The test program's clock stops while one of them has not read it for 5 ms (`tests/traffic/lockstep_clock.h`). No assertion changed |
| `DefectTest.TripsItsCounter`, with duplicates | Misordered packets | From reading: the mock sent a duplicate by another link than its original | It uses the same link |
| `Operations.ListingReloadAndScrapeLoseNoPacket` | From reading | It required protection in single samples, and a delayed link thread interrupts that | It waits for protection |
| Three checks that one of two datagrams passes | From reading | The 300 or 1,000 ms for the dropped one also bounded the other | They wait as long as before, and until one has passed |
| `FleetStoreTest` | From reading | Each request to etcd timed out after 667 ms, for the sake of one test's short lease | Only that lease's holder has the short timeout, and etcd does not sync its disk |

The lockstep clock cannot tell why a thread does not read it. A single step of the generator that took more than 5 ms would count as 5 ms.
