# The flaky tests of 0.5.0

One test failed a whole run of `.ci/run` on a new machine, and six others had failed earlier and passed later. None of the causes gives a wrong answer in the product.

## Method

The tests with real processes ran repeatedly on 14 CPUs of a host whose load was 70 to 220 on 32. That alone caused the failures marked Load.
More came from a script that stopped a random process of the test for 150 to 600 ms, every 10 to 40 s for each process. Its `SIGCONT` also ends a test's own pause, which caused two false reports.

## Causes

| Test | Found by | Cause | Change |
| --- | --- | --- | --- |
| `SavedLimitsGiveWayToNewerOnesFromTheOtherPeer` | CI | Node c's log was 64 MB, then 1, then 64 again. Node b had not saved the second size, so the test took the first for the third, and killed c too early. Node a rightly kept its newer entry. With b's file made unwritable, the old test fails and the new one passes | The third size is 32 MB, and node a must have saved the second |
| `TheFetchingNodeLoadsItsDiskAndWins`, TSan | Load | Node b names `ftnat recover` before node c has restarted | It waits until both reach each other |
| `test_clients_survive_two_crashes` | Load | One traceroute probe to the access router, before the NAT, got no reply. Not traced | A probe is repeated |
| `test_a_restart_waits_for_a_running_move` | Load | After the move, a replica missed its gateway's answers, and `apply --restart` refused the degraded shard | The command must still run while the move is blocked. It is repeated after that refusal |
| Three tests of `OperationsLargePolicy`, and `ARecoverySucceedsWithAFileWhoseLogIsTooSmall...`, ASan | Both sanitizers' tests on 8 CPUs, at a load of 220 | A reload took over 120 s. In the recovery test the audit backfill had not ended after 120 s; presumably its peers missed the flush timeout of 500 ms, which was not traced | Their timeouts are 400 s |
| The class test's STUN request | Earlier | coturn's client sends each request once. So did the tests of ping, PCP, GRE, ESP and SCTP | `repeat_exchange`. A mode that is too permissive fails at once |
| `ListingReloadAndScrapeLoseNoPacket`, TSan; `AListingFailsIfASnapshotMayHaveMovedItsConnections` | Earlier; stalls | They asserted zero loss in real time | `send_datagrams` retransmits, and the median round must lose nothing |
| `AReloadLosesNoPacketAndSurvivesACrash` | Stalls | It forbade any election for up to a minute | Only on a quiet host |
| `AReloadChangesTheLimitWithinTheCapacity...` | Stalls | A false alarm elected a node with 200,000 slots. The writers' shares of the limit follow the capacity, and only 89 of 150 entries could be used | It switches over to the small table first. The product is unchanged |
| `Promises`, the control of `check_reloads` | Stalls | The fault slept 150 ms for probes, which a stall of the traffic can outlast | It also waits for five rounds of probes |
| Two tests of `test_routed.py` | Stalls | A stall of 300 ms ends a node's BFD sessions, and so its routes | One waits for the healthy nodes. The other exempts a node that also lost a prefix that stays |
| The overload test | Earlier | Presumably a stall ended the outage that the losses count toward. The count is about 67,000, and was still 55,000 on one CPU at idle priority. Not reproduced | 10,000 only on a quiet host; otherwise some loss and some refusals |
| `System.operations_under_load` | Earlier | From reading: the bench stops the group after 15 or 20 s, whether or not the operations have ended | A period of 120 s follows in that case |
| `PathReportTest.ACommonFaultOfOneSide...` | Earlier | The simulated log of 64 KiB fills during a cold replay of about 300 ms. The target then stores no batch, its link counts as slow for 1 s, and the switchover is repeated after that. 6 of 600 seeds took 1.3 to 1.6 s, and any change of the product redraws the schedule | With a log of 4 MiB, the slowest of 600 takes 355 ms |
| `raise_with_majority` | Earlier | 3 of 300 seeds break P5, so its time depends on the commit, and one commit in 20 would find none. It takes 9 s of CPU time now; the timeout was not reproduced | Up to 1,000 seeds |

Reading found three more dependences on speed: the PCP epoch had to be below 3 s after a whole restart, six rounds of commands had to overlap 20 elections, and the export test stopped the group before its collector had the events.

**What moved to `.ci/full`:** a short loss during a rolling restart, a reload or a switchover of `tests/operations`, an election during the largest reload, and the loss of a client's single datagram. The part `commands` is new.

## Wrong guess

The lost traceroute reply looked like the kernel's ICMP rate limit, which older kernels share between namespaces. A flood of errors in a second test network suppressed none of eight replies.

## The time of CI

It was left at 25 minutes. The sanitizers' builds and the lint, at idle priority, ended only with the last test, so the run is limited by CPU time and no order of the steps shortens it much.
