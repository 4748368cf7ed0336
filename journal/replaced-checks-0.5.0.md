# Are the replaced checks of 0.5.0 as strict?

A model that wrote none of the changes read the diff from 2a8fb0b0 (0.4.0) to 8fa0400f, and compared it with
[checks-that-can-fail.md](checks-that-can-fail.md), [fleet-report-trust.md](fleet-report-trust.md) and
[one-way-to-judge-a-path.md](one-way-to-judge-a-path.md). It ran only the two `lose_counts` mutants, once each. Everything else is from reading.
In the C++ tests it compared the test names and read the hunks that delete an assertion. It did not compare each deleted test of the probers or of the export queue with a successor.

**Verdict.** The split between `.ci/run` and `.ci/full` keeps nearly every old assertion, and the deductions are gone. `.ci/run` alone is weaker than before, as intended.
So the replacement is as strict only if `.ci/full` passes, and no run of it is on record. The probe redesign loosened several checks, and they have no equal in either script.

Since then, [probes that yield](probes-that-yield.md) have restored the first seven checks below and the first four promises of the last table, and `.ci/full` runs `measure_routed.py`.

## Weaker in both scripts

| Check | Verdict | Why | Repair |
| --- | --- | --- | --- |
| `CongestionOfAllLinksMovesNoAddress`, without probe addresses | Passes by its seed | It asserts no move at 15 Mbit/s with seed 1. The journal has a move in 13 of 30 seeds for that case, and 1 of 30 with addresses | Fix the judge, or loop over seeds as an expected failure |
| `probes_add_to_congestion` | Bound deleted | Its assertion of at most 22% loss went in 4bff0c8c, which raised the probe load. Any loss is now an expected failure | Restore a bound |
| `FullSizeLoss`: a policer or a queue at up to 94% load causes no impairment, and at most 0.2% loss | No equal | `SendsFewerFullSizeProbesIntoAStandingQueue` checks the probe rate, not the traffic's loss | Test the traffic's loss on a link that has the documented room |
| A loss of 5% is found | Weaker | It was 1,000 of 1,000 trials in 800 ms, at seven ratios. Now one miss is allowed in 900 ms, and only 5% has repeated trials | |
| Rare losses are no impairment | Weaker | The tolerated ratio fell from 0.1% to 0.05%, and the simulated time from 10,000 s to 300 s | |
| `EchoMonitor` and `EchoLossCheckTest`: a router's limit on echo requests hides no fault | Weaker | If the router also drops forwarded probes, the tests now expect an unprotected group, and a link that loses 20% keeps its traffic | A regression of the product |
| `two_nodes_blame_ip_filter` | Weaker | Its successor needs probe addresses, which no file of 0.4.0 has | A regression of the product |
| The worst gap after a routed node's crash | In neither script | It moved from `measure_failover.py` to `measure_routed.py`, which `.ci/full` does not run. Nor does it run that file's false alarms and cuts. `docs/testing.md` still says "each machine's crash" | Add a part to `.ci/full` |
| `TheNextProcessCountsTheEventsThatCouldNotBeSaved`, `WithoutATrailACrashKeepsTheFlushedEvents` | No equal | The count of unsaved events is gone. The new test of a full disk has only clean stops | Add a crash on a full disk with `audit = false` |
| `lone_node_starts_without_bootstrap` | Slightly weaker | It probed both directions, and now only the inbound one | |
| A link stall of half a timeout causes no takeover | Weaker | Two of three stalls suffice, also on a quiet host | Require three there |
| Replay's check of a block choice | Weaker | During a group's first `port_block_quarantine`, replay takes the block from the record. It does not check the quarantine of a release on a removed address | |
| `Instructions` | New, and already rebased | Format 5 raised a connection's count by 7% and replay's by 12%, and the expected counts followed. No slower build is its control | Lower the counts with the next optimization |

## Weaker in `.ci/run`, as strict in `.ci/full`

| Check | What `.ci/run` now passes |
| --- | --- |
| Counts after a crash | **Its control passes it.** `lose_counts_and_crash` lost 1,043 counts of about 21,000 packets, the bench allowed 232, and `list_failed_invariants` was empty: four crashes excuse 10,000. The test asserts only the bench's own verdict for that mutant. Without a crash the same mutant is caught |
| `get_median_loss_count(report) == 0` | Any loss in under half of the intervals, and uniform loss below about 0.14% (500 packets an interval; 0.28% in the fault suite). The old limit was 0.001%. Its control drops 1% all the time, so it proves nothing about a loss at an event |
| `test_operations_lose_no_packet`, false alarms, the tunnel's faults | A loss at each reload, scrape or fault, unless it covers half of the run. The first test's run also grew from 10 to 20 s, which dilutes such a loss. `ListingReloadAndScrapeLoseNoPacket` and the simulator still check exactly |
| The fleet under load | Any loss and any outage, if the final probe completes. There is no median, and the nodes of `FleetAgentTest` carry no packets |
| A flood and a scan | Any loss of established connections. There is no median |
| The bench's `refusal` and `snapshot_fetch` | Any count, except where a test requires 0 fetches. `refusal` is new, and only `tests/bench/verdict_test.cpp` enforces it |
| The outage after a pause, a cut or a link fault, with real processes | Any length, if the group is protected again within 60 s; 30 s in `Promises` |
| Crashes and switchovers | Four of nine may be arbitrarily slow, lossy or refused |
| 28 regression scripts of `tests/known_bugs` | They run only in `.ci/full`. Before, they ran in no script |

`.ci/full` cannot be expected to pass yet: the README lists `scripts/fault-suite` and `test_congestion_of_all_links_moves_no_address` as known issues, and it runs both with no expected failure.
A new failure in those parts would look like the known one.

## As strict or stricter

| Check | Verdict | Why |
| --- | --- | --- |
| Violations, replay, the final probe, counters without a crash | As strict | An unknown check name counts as an invariant, and the mutants assert `list_failed_invariants` |
| The system tests, `Promises` and the clients on a quiet host | Stricter | The same assertions with no deduction |
| The medians on the ring, the tunnel and DPDK | New, with valid controls | Each bound has a control that uses the same measurement, and must give a finite figure above it |
| The medians on AF_XDP | New; one control is loose | The control of the delay also passes with an infinite median, which means that no first packet arrived |
| The bench's verdict | Stricter | A burst excuses nothing, and unexplained refusals fail. One counted refusal and one failed node together still excuse all answered refusals |
| `scripts/fault-suite` | Stricter | The six runs are unchanged, and there are three more |
| `.ci/run`, `scripts/run-tests` | As strict | Every step is still required, and an empty selection still fails |
| The merged harness of `tests/known_bugs` | As strict | The exit codes are unchanged, an exception still gives 2, and the scripts keep their conditions, except the two above |
| The other 13 deleted regression scripts of gateways and ARP | Each has a successor | `tests/paths` runs in CI, the gateways' cases with and without probe addresses. Its switch and router are simulated, and it uses one seed. The ARP limit's case now checks the virtual MAC address instead |
| The agent's withdrawal and its polls during a move | Stricter | Two-sided bounds in simulated time |
| A removed shard's pool, `[0, 7]` for `[7, 7]` | As strict | The other shard still must not get the address |
| `UndoTest`'s free list, `ReplayTest`'s order, the clean stop's indexes, the heartbeat's size | As strict or stricter | The free list is checked by allocating every slot, and slot reuse has a new mutant |
| The simulator | Stricter | Its checkers are unchanged. It has copied and foreign disks, mixed rules, and one more property |
| C++ waits of 30 or 60 s, now 120 s | As strict | They only detect a hang |

## Where the manual promises less than 0.4.0's

| Subject | 0.4.0 | Now |
| --- | --- | --- |
| A routed link's router that limits echo requests and returns no forwarded probe | Protected, and a lossy link lost its traffic | Never protected, and a link that loses 20% keeps its traffic |
| A loss of 5% with echo requests alone | Found within a second, if the router answered 900 a second | One to two seconds, which exceeds P5 |
| A segment without probe addresses, whose switch passes no IPv4 between the nodes | Protected | Not protected |
| The probes' load on a link | 3.6 Mbit/s, and they paused for a queue | 5.3, or up to 11.7 without probe addresses. There, [a link throttled to 5 Mbit/s](independent-test-of-the-networks.md) delayed a packet for 1,026 ms instead of 762 |
| An on-link pool without the switch filter | One source MAC address on a port | The switch must accept further ones, so port security breaks it |
| A clean stop and start of the group | Resumed by itself, also from copied directories | Two copies need `ftnat recover`. So does every start after a remount that changes inode numbers |
| A reload applies on all nodes or none | A static mapping in use was not removed | Its connections are ended, and an interrupted reload can end them and leave the mapping |
| Due events with `audit = false` and full disks | A reserve of up to 4 million for each collector, and a count of those beyond it | The trail's reserve of 500,000 records |
| Refusal events with `audit = false` at a crash of all nodes | Nothing in a synced log was lost | Those since the last save of `export-state` are lost |
| `lookup` on a trail that no node of 0.5.0 has used | Certain | "No subscriber" is uncertain without `--directory` |
| Inbound UDP connections | Could fill the table | At most half of the free entries, and a third for one subscriber |
| An inbound RST after a large download | `tcp_transitory` | `tcp_established` while there is room |
| A fleet's members | Evened out by default | Only with `rebalance_members = true` |

The last four are deliberate parts of fixes. Two statements may promise more than the product does. `docs/deployment.md` says that congestion of all links moves nothing.
And the memory table of `docs/architecture.md` is unchanged, although a connection's row grew from 48 to 56 bytes; that was not measured here.
