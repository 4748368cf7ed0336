# Are the replaced checks of 0.5.0 as strict?

Two models that wrote none of the changes did this review, a third one [that of the later changes](#the-changes-since-3a8e7bf2), a fourth [that of the next ones](#the-changes-since-08320be3), and a fifth [that of the last two](#the-last-two-changes). The first read the diff from 2a8fb0b0 (0.4.0) to 8fa0400f, and ran the two `lose_counts` mutants once each.
The second read the diff from 6b63455a to 3714007b and the earlier changes of the packet checker and of `wait_for_sole_claim`, and ran nothing.
In the tests, both read the hunks that delete or change a line, and few of the new tests. The first did not compare each deleted test of the probers or of the export queue with a successor.

**Verdict.** [Probes that yield](probes-that-yield.md) have restored the checks and promises that the probe redesign had loosened. The most important new gap is that the bench and
the promise check accept any RST from the NAT. `.ci/run` alone is weaker than in 0.4.0, as intended, so the checks are as strict only if `.ci/full` passes. The review saw no run of it.

The second model also read the new code of `src/group`, `record_group.cpp`, `plain_records.cpp` and the vector path's two main files, once each. It found no sequence that gives a wrong answer or loses data.
It did not read the row comparison, the upgrade code or the fetch.

## Weaker in both scripts

| Check | Verdict | Why | Repair |
| --- | --- | --- | --- |
| A frame that the NAT generates, in the bench and in `tests/promise` | Weaker | An empty RST to a subscriber was a violation. Now any with valid checksums passes, uncounted. One that resets a live connection during a takeover is only a lost packet, which the outage excuses. The simulator still checks the refusal | Count a RST for a live connection as a broken connection |
| `AvoidingThemLeavesTwoFifthsOfAnAddressFree` | Weaker | It now sets `pairing = "preferred"`, so it says nothing of the default | Add the strict case, with its own bound |
| `tests/promise` | Not the default any more | It sets `automatic_recovery = false`, so the independent checker never sees an automatic recovery. The old cases of `OperationsPowerLoss` do too, but it has a new one with the default | Add a scenario to `tests/promise` |
| `OverloadDetectorTest` | Weaker for a mild overload | A load of 1.1 had to be shed within 50 ms, and now within 250. The settling time grew from 100 to 500 ms. Four new cases bound other loads | |
| `ABacklogOfOpeningsDoesNotDelayTheBatches` | Deleted with its mechanism | `LinkPacerTest` checks the new pacer alone, not with a worker's backlog | |
| `Instructions` | Stricter, with one gap | The bounds fell from 515, 15,230 and 9,070 to 270, 9,050 and 4,790. Replay's is now that of applied rows, so executed replay has none | Count `ReplayMode::kExecute` too |
| `test_a_restart_waits_for_a_running_move` with `--restart` | Weaker | It no longer waits until the change is in force | |
| `AnExpiredFrameWithATokenIsLeftToTheFence...` | Narrower | It drives a `TransmitQueue` directly, not through a worker's queue | |
| `PathMeterTest` | Slightly weaker | A silent path may take 280 ms instead of 250, and a repaired MTU 60 ms instead of 10. One false alarm in 1,000 trials of 10 s passes at a loss of 0.1% | |
| `RestrictiveRouters`, `SlightCongestionOfAllLinksMovesNoAddress` | Slightly weaker | The first ignores the 12 s in which the probes find the limit. The second no longer requires a report at 15 Mbit/s; its sibling does at 13.5 | |
| The simulator's log and history checkers | More exemptions | After an automatic recovery they forget an epoch that neither the fence nor a running node has, and skip the traffic counts. They also accept the completion of an operator's interrupted recovery. Two of three seeds execute the records, which is not the default | Apply rows in most seeds |
| `TheNextProcessCountsTheEventsThatCouldNotBeSaved`, `WithoutATrailACrashKeepsTheFlushedEvents` | No equal | The count of unsaved events is gone. The new test of a full disk has only clean stops | Add a crash on a full disk with `audit = false` |
| `lone_node_starts_without_bootstrap` | Slightly weaker | It probed both directions, and now only the inbound one | |
| A link stall of half a timeout causes no takeover | Weaker | Two of three stalls suffice, also on a quiet host | Require three there |
| Replay's check of a block choice | Weaker | During a group's first `port_block_quarantine`, replay takes the block from the record. It does not check the quarantine of a release on a removed address | |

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
| 29 regression scripts of `tests/known_bugs` | They run only in `.ci/full`. Before, they ran in no script |

`.ci/full` cannot be expected to pass yet: the README lists `scripts/fault-suite` as a known issue, and it runs that with no expected failure.
A new failure in that part would look like the known one.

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
| The merged harness of `tests/known_bugs` | As strict | The exit codes are unchanged, an exception still gives 2, and the scripts keep their conditions, except `lone_node_starts_without_bootstrap` |
| The other 13 deleted regression scripts of gateways and ARP | Each has a successor | `tests/paths` runs in CI, the gateways' cases with and without probe addresses. Its switch and router are simulated, and it uses one seed. The ARP limit's case now checks the virtual MAC address instead |
| The agent's withdrawal and its polls during a move | Stricter | Two-sided bounds in simulated time |
| A removed shard's pool, `[0, 7]` for `[7, 7]` | As strict | The other shard still must not get the address |
| `UndoTest`'s free list, `ReplayTest`'s order, the clean stop's indexes, the heartbeat's size | As strict or stricter | The free list is checked by allocating every slot, and slot reuse has a new mutant |
| The simulator | Stricter | Apart from the exemptions above. It has copied and foreign disks, mixed rules, upgrades and `RecoveryChecker`. A single fault must cause no recovery, and differing rows are a violation |
| C++ waits of 30 or 60 s, now 120 s | As strict | They only detect a hang |
| Congestion of all links, a loss of 5%, the traffic's loss at a policer or a queue, a router's limit, no IPv4 between the nodes | Restored | No move in 30 seeds; 1,000 of 1,000 trials in 800 ms; at most 0.2% up to 94% load; a loss of 20% is found; with and without probe addresses. `probes_add_to_congestion` fails above 22% again |
| The worst gap after a routed node's crash | Restored | `.ci/full` runs `measure_routed.py` |
| The packet checker's comparison | As strict | The words cover the first 72 bytes, and the fill check every later one at each vector width. A mismatch falls back to the comparison of bytes. The pool's range is still checked for every outbound packet |
| The memif switch | As strict | It copies each whole frame into the node's memory and out of it, and every copy goes to the same checker |
| The outage detector, the counter check, the rate search, `.ci/`, the old workloads | Unchanged since 6b63455a | The verdict only gains `finalize`, which must lose no packet |
| `wait_for_sole_claim` in `TheOwnerKeepsTheAddressesWhenEveryNodeIsWithdrawn` | As strict | It replaced a wait for one announcement in the set-up, and the last assertion is unchanged. The test no longer covers a withdrawal during the claim |
| The four adjusted mutants | As strict | Each follows moved code and removes the same rule. `reuse_slot_before_removal` runs in both replay modes |
| The tests of refused layouts and of too small a table | Replaced with their behavior | The settings are now logged, and the table grows. The successors require the connections to survive |
| `test_a_shard_grows_its_table_and_keeps_its_connections`, `test_default_settings.py` | Stricter | The first allows no outage or loss any more, and the second overrides no key |

## The bench's figures

Every report key keeps its definition, and a fault gains `change`. But these changes of the bench can move a figure by themselves, so a comparison with 0.4.0 measures them too.

| Change | Affects |
| --- | --- |
| A ring lane has up to 786,432 buffers instead of 196,608 | Losses and the highest rate above 4.9 Mpps |
| A generator thread that is late through its own fault keeps packets that it used to count as lost at a full queue. Their latency still runs from their scheduled time | Losses and the highest rate |
| A pinned run has `busy_poll_us = 0` instead of 200, and another division of the CPUs | Cores and latency |
| The switch's end of memif is the bench's own server, not DPDK's driver | Every figure on memif |
| The bench gives UDP the whole quota | No run has the default of 15/16 |

## Where the manual promises less than 0.4.0's

| Subject | 0.4.0 | Now |
| --- | --- | --- |
| A subscriber's UDP ports and connections | The whole quota | 15/16 of it by default |
| A heavy subscriber's port blocks | Any free block of its address | None of the last sixteenth |
| A replayed record that the rules would not produce | Never applied | A hot replica executes one group in 127, and checks only the structure of the others. The comparison of rows does not notice a row that is wrong on all nodes |
| Two or three nodes lose their memory | The group waited, so the operator chose when to give up the lost tail | It recovers by itself. `ftnat recover` then exits with 0 instead of refusing |
| `max_connections` bounds a node's table | Yes; a node that needed more did not start from its state | It starts again with a larger table than its file names |
| A restart applies the file | Also `filtering` and added `inside_prefixes` | Those need a reload. After a crash, a node may start with `running.toml` instead |
| `port_block_size` | One for the group | An address keeps the size that it was added with |
| An idle worker | Polled for 200 us | Shares a thread and sleeps, which adds latency |
| A forwarded SYN | Kept its MSS | Its MSS is lowered to fit the MTUs |
| What a node writes | Its data and run-time directories | Also a run record in `/dev/shm` |
| A removed inside address | Needed a new group, which freed its memory | Drains, and its memory is never freed |
| An on-link pool without the switch filter | One source MAC address on a port | The switch must accept further ones, so port security breaks it |
| A clean stop and start of the group | Resumed by itself, also from copied directories | Two copies need `ftnat recover`. So does every start after a remount that changes inode numbers |
| A reload applies on all nodes or none | A static mapping in use was not removed | Its connections are ended, and an interrupted reload can end them and leave the mapping |
| Due events with `audit = false` and full disks | A reserve of up to 4 million for each collector, and a count of those beyond it | The trail's reserve of 500,000 records |
| Refusal events with `audit = false` at a crash of all nodes | Nothing in a synced log was lost | Those since the last save of `export-state` are lost |
| `lookup` on a trail that no node of 0.5.0 has used | Certain | "No subscriber" is uncertain without `--directory` |
| Inbound UDP connections | Could fill the table | At most half of the free entries, and a third for one subscriber |
| An inbound RST after a large download | `tcp_transitory` | `tcp_established` while there is room |
| A fleet's members | Evened out by default | Only with `rebalance_members = true` |

The last four are deliberate parts of fixes. Two statements may promise more than the product does. `docs/upgrades.md` says that a crash during a rolling restart pauses service
until one of the two nodes is back, but `docs/recovery.md` needs both after a reboot. And the memory table of `docs/architecture.md` still has 125 bytes for an entry, although a connection's row
grew from 48 to 56 bytes; that was not measured here.

## The changes since 3a8e7bf2

A third model, which wrote none of the changes, read the diff from 3a8e7bf2 to d6ccc8c9 of every existing file in `tests`, `bench`, `workloads`, `scripts`, `.ci` and `model`, and three older changes.
It ran two temporary mutations, named below. Of the new test files it read four of the real clients' and `MappingTest`, and searched the rest for tests without an assertion and for skips. It found none that cannot fail.

**Verdict.** No existing limit or seed was relaxed. The gap of the RSTs, above, is closed. Two checks became weaker for the same input: the planned changes' filtering, and the counts after a cut that never heals.

| Check | Verdict | Why, and what could pass wrongly |
| --- | --- | --- |
| `planned-changes*.toml` | Weaker | `toggle_filtering` needs a permissive mode, so both now set `"address_dependent"`. The bench then sends no forbidden packet from a server's other port. An upgrade or a restart that loosened the default filter would pass. **Restored:** `test_upgrades.py` also runs the changes with crashes under the default |
| The bench's counters | Weaker, in line with the manual | A pause or a cut that never heals now excuses that node's counts until its lease ends. Counts that it lost for good would pass too. A cut that heals excuses nothing, as before |
| The power-loss checker (e81ebc37, 641d5b0e) | Narrower, and as strict as the promise | Changed twice after a failure. It required the primary's last policy, which can be one that nobody confirmed. It now requires the first with the reload's settings, and still every batch that one disk has synced. With a reload that returns before its sync, it failed 46 of 300 seeds; without that edit, 0 of 150 |
| `EarlyTrafficCountTest`'s doubled log (3eb3869f) | As strict | The size only selects the case. Each case still asserts whether a fetch happened, and an excess of 0. Both still fail if the expired frames' counts are repeated |
| The path MTU test without the clamp (69744f1b) | As strict | It restores the test's precondition, and still requires the learned MTU. The default clamp on a path of MTU 9000 has only unit tests |
| A replaced process's clean stop in the simulator (a32ed507) | Narrower, and right | Changed after a failure. That disk is no longer in the group |
| `TwoNodesThatDiffer...` | Replaced with its behavior | The third node is now unreachable instead of crashed. One that has fetched no longer settles the difference, and `CopiedRowTest` requires that |
| `LinkPacerTest` | Replaced with its behavior | The old inputs, 90 MB/s, now poll. The cases use 2 MB/s, and cheap sleeps every 50 us instead of 25. So nothing bounds the link thread's CPU time under a busy log. A later change is stricter: polling must end at 85 us instead of 250, and follow a busy log within 1 to 3 ms |
| `CheckConfigAndReloadNameARuleThatCanNeverMatch` | As strict | Its old rule can match now. The new one cannot, and the assertions are unchanged |
| The owner of a port block with `--ipv6` (de3df345) | Narrower, and right | Changed after every seed failed. A block belongs to the prefix, and each port is still bound to one host's endpoint. Without `--ipv6` nothing changes |
| `OverloadControl` | As strict | The bounds are unchanged. The model of the worker now defers openings, as the worker does |
| The migration's old files | As strict | It waits for their removal, which now follows the first snapshot. The two omitted keys are new |
| `RuleWarnings`, `parse_test.cpp`, the `has_host_id` bit | Replaced with their behavior | Inbound rules on pool addresses, GRE and host IDs are now valid, and each has tests |
| The RSTs in the bench and in `tests/promise` | Stricter | Each must answer a segment that was not emitted, and one to a live connection is a violation. Both have a control |
| `MetricPolicyTest`, `Instructions`, the manual's links | Stricter | The survivors must react 1 ms sooner. The old counts stay, and NAT64 has its own. `docs/README.md` now has the duty to link every page |
| The simulator's packet and connection checkers | As strict or stricter | They see the rows before each record, and compare the EtherType too. In the new mapping schedule, an endpoint that may have a static mapping skips the checks of bindings and flows, so P3 is unchecked for its dynamic ports |
| `RandomPrimary` | As strict | It draws more kinds of state, so each old seed is another history |

These changes can move a figure by themselves:

| Change | Affects |
| --- | --- |
| The generator gets about half of the threads in a search for the connection rate, and replay gets a CPU for each 0.34M connections a second instead of 1M | The highest connection rate and the storms. An earlier release needs the same plan for a comparison |
| `measure_routed.py` uses the middle of 1,000 prefixes instead of the last | It is the worst one only while both survivors write from opposite ends at one speed. No other prefix is measured |
| The README's outage and latency come from runs with `prefill_waiting_entries = false`, and from 12 crashes instead of 30 | They are not those of the whole reference load. The README now says so |
| The README's packet rate is one run of 10 s at a fixed rate | It is no highest rate, which must hold for 20 s. An earlier run of 20 s at that rate had a p99 of 8.4 ms, and `docs/performance.md` no longer lists it |
| The planned changes use `"address_dependent"` and have six reloads | Their losses and memory |
| `packet_path_benchmark` has 192 bytes for a buffer instead of 64, and a second prefetch | Its times, slightly |

### The reordered manual

The model compared the old README and the pages on guarantees, operations, deployment, routing, the audit trail, upgrades, fleets, pools, monitoring and sites with today's. Nearly all of their text is in `docs/internals/`.

These sentences promised too much, and are corrected:

- The README gave a median latency of 2.3 us, which was measured with `busy_poll_us = 200`. The default has about 20 us.
- It said that a second failure "translates nothing wrongly", that there is "no planned outage", and that a failure needs "no operator".
- The guarantees had service resume after a crash during any restart, which holds only for a clean stop. They had one sync for the lost tail, which can be two.
- Every exported event was to survive crashes, but refusals need not. An edited file was "never" to keep a crashed node out.
- For a lookup near a stop or a recovery, the advice was to take the best answer. Another trail may have a better one.

Restored: a fleet's upgrade from a release before 0.5.0, the exception for restoring a backup, what an interrupted `finalize` refuses, that a key which needs a stop refuses the whole reload, `recover` after an automatic recovery,
two keys of the status, the routers' ICMP rate, the conditions of a priority, the cost of classes, and that there was no PCP, which has been added since.

| Where the manual promises less | At 3a8e7bf2 | Now |
| --- | --- | --- |
| A row differs while the third node has crashed | Repaired once that node returned | If it has fetched since, the operator decides |
| Destinations in the audit trail | None | The remote address of GRE and ESP |
| GRE and ESP | Dropped | They pass unless a rule denies them |
| An inbound rule with pool addresses | Never matched | It matches |
| The start from a clean stop of 0.4.0 | Wrote the new snapshot first | Serves first. A power loss until that snapshot can need `ftnat recover` |
| A power loss of all nodes | Lost one sync; two were a known issue | Up to two, as a limit |
| Other known issues that are now limits, and so no longer due to be fixed | Defects | A deny rule that a connection escapes with `wait_for_disk`; a stray RST past a stale node; lost counts after a cut, and counts of fenced frames; the gap with a full `audit/reserve`; slight loss on a link; a stalled host; a replica's crash that loses packets; a subscriber with two addresses |
| The median outage after a crash | 3.4 ms | 6.7 ms, against 2.9 for 0.4.0 in the same runs |
| Storms | Could get more refusals than with 0.3.0 | More than with 0.4.0 |
| A removed shard's ports | Released without their quarantine | The same, now stated as a limit |
| The README's figures | Had the failed run of false alarms, the storm's losses and the DPDK port's long outage | Only `docs/performance.md` has them. The README has the failed runs of `carrier.toml` |

## The changes since 08320be3

A fourth model, which wrote none of the changes, read the diff from 08320be3 to a8d1ca97 of the existing tests and checkers, and of `.ci`. It built nothing, and ran only the five cases of `test_service_time_omits_each_stop_of_the_group_clock_once`, which passed.
So each verdict comes from reading, and none from a mutation.

**Verdict.** No change hides a wrong answer or lost data. Five commits move a check from `.ci/run` to `.ci/full`. The model found no way to tighten those that a stalled host could not fail, and saw no run of `.ci/full`.

| Check | Verdict | What now passes wrongly | What still catches it |
| --- | --- | --- | --- |
| The operations tests' datagrams (c1f427ef) | Weaker in `.ci/run` | A packet lost at a reload or a switchover, in under half of the rounds; outside `run_under_load()`, any packet whose retransmission passes; an election caused by the largest reload | The new part `commands` of `.ci/full`, and the simulator for the protocol's losses. Lost connections and changed translations still fail |
| The syslog export test (c1f427ef) | Narrower, and right | A stop that sends no queued event. That is not promised | `OperationsSyslogRestart` requires them after the restart |
| The clients' single datagrams (0fef4e62) | Weaker in `.ci/run` | A lost first ping, traceroute probe, STUN, PCP, GRE or ESP packet | `.ci/full`, with one attempt. Too permissive a filter fails in both |
| PCP's epoch after a power loss (0fef4e62) | Weaker in both, after a slow start | An epoch that did not restart, if the recovery takes longer than that epoch's 3 s or more | Nothing. The simulator only forbids a restart without a recovery, and should also require one with it |
| A split prefix's routes (8bf25fc4) | Weaker in `.ci/run` | A reload that withdraws all of a node's routes before it adds the new ones | `.ci/full`. The test of a failed zebra is as strict |
| The overload's 10,000 losses (13feb700) | Weaker in `.ci/run` | A burst that overloads only slightly. The count is a precondition, and the invariants are unchanged | `.ci/full` |
| Operations under load (7615ef4c) | Weaker in `.ci/run` | An operation that outlasts the first period of 15 or 20 s, or that fails only at its end. The first run's invariants still count | `.ci/full`, with one period |
| A simulated stop's second (886f8dca) | Weaker in three schedules, and right | A stop that waits needlessly while any node fetches, for up to 20 s, or while a cold standby replays, for up to 6 s | The other schedules and the scripted tests. A new control fails a stall of 1.1 s |
| The link thread's spin (d6e769d7) | Narrower, and right | A spin while the log grows by over about 0.7 MB/s. The pacer may poll there if the log comes in bursts | `LinkPacerTest`, for the pacer alone |
| The promise check's idle time (36d2a857) | Narrower, and right | A connection that outlives its timeout by the time from a recovery's last batch to its command | Overlapping stops now count once, which is stricter |
| `PathReportTest`'s log of 4 MiB (46148df6) | As strict, on an easier workload | It avoids a real delay: a switchover takes a second longer if a cold target's log fills during its replay | `AStopEndsAfterTheReplayOfAColdSuccessorOrItsLastAttempt` bounds that case for a stop |
| The lowered `max_connections` (0eb76e08) | As strict, on a chosen node | It avoids a real inexactness: refusals can start a thousandth of the node's *capacity* below the limit, which matters only for a limit far below the capacity | Nothing bounds it there |
| `MappingProperty` (93da2ed4) | Weaker than its first version, which no release had | A fault that only seeds 7 to 20 reach | It still requires every case to occur |
| The mutants' seeds (8ffbf640, 191d43b3) | As strict | Each must still break the same promise, and the product must keep it with that seed. `restart_beside_old_primary` no longer exposes `vote_before_catch_up` | `lose_acknowledged_batches` does |
| Three simulator tests' order of events (1d377e6a) | As strict or stricter | The winner must now have the higher of both durable batches. Only the last log is torn, as in a real crash | |
| Waits for a precondition (1414cb63, 7147761e, 2f0f599d) | As strict or stricter | The assertions are unchanged, and the probes of a cut node are now counted | |
| Dynamic ports of endpoints that may be forwarded (7053b862) | Stricter | They are now checked against other bindings, though not against each other | |
| Shared helpers (88ba6fed) | As strict | The bounds are unchanged | |
| The bench's `nat64.max_subscribers` (a8d1ca97) | As strict, on an easier workload | The bench now follows the manual's 8/7, so no load run removes idle IPv6 subscribers for lack of room. That can lower the disk waits of workloads with `ipv6_share` | |

The model also read nearly all of that range's diff of `src`: the early sync, the dispatcher's wake-up, the packed log, the fetch's segments, the migration, the repeated SYN, the classes in rules and their look-up, and the admin requests.
It found no sequence that gives a wrong translation or loses data, no data race and no unbounded resource.

One gap remains in 388de2e0. The read barrier waits for replay, but not for the dispatcher, which folds the counters afterwards. So two readings of `counters` on different nodes can still decrease,
if the time between them is less than the second node's dispatcher lags. That lag is about 10 ms at most without a backlog. This was not reproduced.

## The last two changes

A fifth model, which wrote neither, read both changes and `src/fleet/apply.cpp`. It ran nothing. Neither hides a wrong answer or lost data.

| Check | Verdict | What now passes wrongly | What still catches it |
| --- | --- | --- | --- |
| `test_a_restart_waits_for_a_running_move` (a6f6430e) | Weaker in `.ci/run`, and stricter in `.ci/full` | Any refusal with "repair it first" is repeated, up to ten times. So a command that waits for the move but not for the protection after it passes. One that never waits passes too, if it needs over 0.5 s to refuse | `.ci/full`, with one attempt. The new assertion fails a command that ends within those 0.5 s, with any exit code |
| The timeouts of `OperationsLargePolicy` and of one recovery test (208457b0) | As strict in its assertions, and slower to detect a hang | A reload, a start or an audit backfill that takes 120 to 400 s, in every build and in `.ci/full` too | Nothing. The 120 s bounded no promise either: such a reload takes up to 6 s in a release build. CTest still ends a test after 900 s |

The first change avoids a real inconsistency. The command waits until `ShardHealth` is protected, which ignores a missing gateway, and then refuses by the fleet's status, which does not. An operator can get the same
refusal, with nothing stored. Repeating only a refusal that names the gateway would restore the check. The second change leaves the slow backfill untraced.
