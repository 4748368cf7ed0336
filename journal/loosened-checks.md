# Verdicts on the loosened checks

An independent reviewer (a model), who wrote none of the changes, compared each commit and its journal entry with the test at 5bbfa74.
**The verdicts are from reading.** An action that does not say "Done" or "Partly" is still to do, and untested. A link to a known bug is an inference.

Of 45 changes, 7 are to be restored (one already is), 22 are weaker, and 16 are as strict.

| Verdict | Meaning |
| --- | --- |
| Restore | The old check was right. Restore it and fix the system |
| Weaker | The old check was wrong, but today's excuses more than the cause. The row gives an equally strict replacement |
| As strict | The old check was wrong, and today's is as strict |

## L2: the system tests

| Change | Verdict | Reason | Action |
| --- | --- | --- | --- |
| Every run may fail `outage` (cec81cd) | Weaker | Scheduling gaps do lengthen `outage_ms`. But `list_speed_checks` needs no evidence of one, and accepts any length. Failures like K38 and K41 pass | Done. `tests/system/cpu_waits.py` samples the run-queue delay of each thread that a packet needs. The outage's undisturbed time, and its `loss_ms` less those delays, must be at most 1 s. In `System.faults`, whose runs share their CPUs, over 90% of the time is disturbed, so mainly the second bound applies |
| Half-working links are judged by `loss_ms` too (f5ae61e) | Weaker | It bounds a stall, but not a long delay without loss, which is the symptom of K41 | Done: the check above applies too |
| A run with a crash may fail `counters` (cec81cd) | Weaker | A late link thread explains only missing counts with `"dependency"`. Also accepted: any number missing (K3, K122), double counts, unreadable counters, and lost counts with `"all"` | Done. Only missing counts, not with `"all"`, and at most the packets of the measured waits around each crash |
| A run may fail `loss` if it lost only first packets to `overload` (e49340f) | Weaker | The condition reads the losses outside outages, so it holds as `0 == 0 <= 0`. It then accepts every failure of `check_avoidable_losses`. `test_faults.py` repeats most of those assertions, but not the strict run's "no refusals" | Done. Avoidable losses and refusals are never excused, and lost first packets only after 10 ms of measured waits |
| The SYN flood may cost others' first packets (e49340f) | Weaker | It cannot tell a busy host from a flood that gets others refused, which is the test's subject (K45) | Done by the same rule |
| The test of default settings accepts exit code 1 (48f9b48) | Weaker | It also accepts failed `loss` and `resumption`, so nothing in it bounds the loss. Its reason, costly false alarms, was deleted in 4686e3f | Done, with `lost_at_survivors == 0` for each crash |
| The fleet has `--max-outage-ms 60000` (12a7a68) | Weaker | Losses within an outage are excused, so a shard may drop everything for 59 s | Done. Each outage's `loss_ms` must be under 1,000, and its undisturbed time at most 1 s, as in the first row |

## L7: the promise check

| Change | Verdict | Reason | Action |
| --- | --- | --- | --- |
| A recovery from disk may lose every earlier count (5f6a1bb) | Restore | It hid K3. The disk log [now has the counts](bugs/k3-counts-in-a-recovery.md), but with `"dependency"` `may_lose_count` still excuses all of them, even those in a snapshot | Done: it excuses only the lost tail and the killed nodes' last counts |
| A refresh may happen until its node's fault ends (2563b3c) | Restore | The manual's bound is 1.125 timeouts of idle time. The old check already allowed for outages and 0.5 s more. The record of the 0.7 s was not kept, and its presumed cause would break that bound too. No known bug covers it | Done for faults of links, where the cause is [bounded by the hold limit](bugs/late-request-starts-idle-time-late.md). A paused node reads the packet only when it continues, so a pause still counts whole |
| 40 ms of slack after a double failure (39ca6c0) | Weaker | The drops were within 5 ms of a double failure's end. `has_failed` extends every failure, and even `read_counters`, which is no fault | Done. It applies only after a double failure, and on a ring only until that queue has passed a packet |
| Drops at a replica with stalled replay (39ca6c0) | Weaker | The cause needs a stall beyond the hold limit of 750 ms. `holding_nodes` is set from 300 ms, and covers every packet until the group is protected | Done. Only packets that were sent a hold limit before the fault's end |
| Last fragments across a slow link (39ca6c0, c08a707) | Weaker | The manual lets a node's fault drop its datagrams. But `backoff_s` runs from the return of `protected`, for up to about 1.2 s, and a lost first fragment is excused too. It may hide K114 | Done. The first fragment must have left, and the backoff counts from the end of the cut |
| Packets sent while all three nodes stop (d52dcc8) | As strict | The inference of one queue for each epoch was wrong. Since 803b599 the exception needs a logged abandoned switchover, and ends at the last exit | None here. The loss itself is part of K44, and `losses` does not judge it either |
| Drops behind a backlog (5f6a1bb) | As strict | Each now needs a backlog in its own queue and one counted `hold_queue_full` | None |
| TCP connections of a lost tail (b48dd42) | As strict | P2 excludes them (K2). The commit narrows the exception: it ends once both directions pass | None |

## L1: the bench

| Change | Verdict | Reason | Action |
| --- | --- | --- | --- |
| A fault with no outage gets the losses of the 50 ms before it (20e09a6) | Weaker | A crash does lose packets in flight. But the rule covers every action and node, and a run that is not strict judges few faults' losses | Done: only packets steered to the fault's node, and only if `is_failure` holds. A switchover or a clean stop still gets all, since it may lose none. `AFaultWithoutAnOutageGetsNoLossOfAnotherNode` fails without that. A second reviewer (a model) noted that `lost_at_survivors` then misses the others, so `System.faults` checks those itself |
| Half of one node's share is an outage (c8f33fe) | As strict | It was weaker. Today 95% of the losses must be at one node | None |
| An unanswered handshake is retried while data is lost (332bdba, 026a7b1) | As strict | Before, any data loss turned the check off. Now the verdict is only postponed | None |
| 15 attempts in the warm-up (b10a179) | As strict | Only before a connection's first emission, in a phase that overloads the NAT on purpose | None |
| The generator waits for room after its pause (b0a2486) | As strict | The overflow was its own. The measured pause bounds the wait, and latency still counts from the scheduled time | None |
| 10 ms of lost counts when unpinned (4686e3f) | Weaker | Five times the window, whether or not the link thread waited. That cause was presumed (K3) | Done in the system tests: 2 ms, 1 ms for a worker's sleep, and the waits measured around the crash. The bench's own verdict keeps 10 ms, since it measures no waits |
| 3 s for protection before the counters are read (bf91c5e) | As strict | Stricter: the replicas are compared more often | None. After 3 s it still omits them without failing |

## L3: `System.faults`

| Change | Verdict | Reason | Action |
| --- | --- | --- | --- |
| 16 CPUs and staggered starts (b671761, 833f66e) | As strict | The same assertions. The test had overloaded its own host | None. K39 needs a contention test of its own |
| `lease_ms=200` for a hot replica's faults (9bc6580) | Weaker | A replica may rightly have traffic. But with default timeouts any loss at it now passes, even in a pause of 10 ms. Only kills had lost packets (K44) | Done. The default runs may lose nothing in a short pause. With `"primary"` steering they may lose nothing at all, except within 1.5 s of an election or of 10 ms of measured waits |
| `lease_ms=100` in the report's test (3a46467) | As strict | It tests the report, which needs a loss to show | None |
| Two faults may miss the primary (aafddff) | Weaker | The race is real, but most faults occur once, so a kind can go untested in every run | Done otherwise: each fault must hit the primary in a hot and in a cold run, and a miss needs a logged election |
| Any primary after a refused reload or a replica's restart (aafddff) | As strict | Protection still needs all three processes | None |
| Unplanned takeovers fail nothing (124691b, 4686e3f) | Weaker | Zero is wrong with a timeout of 2 ms. But elections are not free (K26, K42, K113), and a cold one stops all traffic | Not done. In one run on shared CPUs, 7 to 30 ms of waits preceded each of ten such takeovers. But on idle CPUs an interrupt or the hypervisor can take 2 ms with no run-queue delay, so the check would fail at random. The simulator fails any takeover without a cause |

## L4: the sanitizers

| Change | Verdict | Reason | Action |
| --- | --- | --- | --- |
| 12 ports a rule under TSan (b337448) | Weaker | Release and ASan keep 80, so the timing is tested. TSan no longer sees the full reload under load, and the stall of K47 has no confirmed cause | Done: the test of a repeated reload has 80 ports, and now a load. The stall is still open |
| `quarantine_size_mb=16` (cbb3ce8) | Weaker | One test stalled, but every test now detects a use after free within 16 MB of frees, not 256 | Done: it is set only for `OperationsLargePolicy` |
| ASan returns no memory (dceab4d) | As strict | The effect was measured, and no detection is lost | None |
| 120 s to become protected (8ececf1) | Weaker | Only TSan needed it, and every build has it | Done: 30 s unless `FTNAT_HAS_TSAN` is defined |
| No metrics server in the rolling restart (9b2285f) | Restore | It avoided a race at each SIGTERM (K48) | Done in cd15873 |

## L5: the simulator

| Change | Verdict | Reason | Action |
| --- | --- | --- | --- |
| Every node is faulty if the primary's links lose packets (e2c228a, narrowed by 8edd9e6) | Weaker | Packets were at most 13 ms late. The flag also lets healthy nodes lose packets, once the fault exceeds 200 ms | Done. Another node may lose nothing. Its packets may take one commit timeout more, and only within one outage. Without that, 2 of 2,400 seeds fail by 2.3 ms: the log to one replica stalls while the other commits |
| The same in a slow cold takeover (7869b18) | Weaker | Those packets would have been lost at the dead primary too (K44, seed 304095). But the flag follows `max_replay_ns`, not the actual takeover, and covers the whole fault | Done. It covers only packets that the router sends to a withdrawn node, and loss only at the losing standby. Half-working links never get it |
| Two outages for one fault (06cd9b4, b91844c) | Restore | Traffic returns to a node that is still faulty: K46. Every kind of fault now gets the second outage | Done: all late packets must be within one bound of the first ([k46](bugs/k46-slow-reactions.md)) |
| Six election timeouts for four (1c425eb) | Restore | The manual promises an election after 10 ms + 3 T, and 2 T for cuts and stalls, which get the six too. Six was fitted: 1 of 800 seeds failed instead of 7. Probably K46 | Done: [k46](bugs/k46-slow-reactions.md) |
| Survivors may be degraded after the takeover (1a13b2e) | Weaker | Requests that waited explain a short time. The check is off for the rest of the crash | Done: it resumes one base delay after the takeover |
| P1 accepts any later version for concurrent segments (narrowed by 365f960) | Weaker | A safety check. That version need not contain the segment's change, so an early release can pass in a handshake or close. Four of five failures were not traced | Done. The checker reads the rows after each request, and the exception is deleted |

## L6: single tests

| Change | Verdict | Reason | Action |
| --- | --- | --- | --- |
| 10 epochs for 2 on a slow network (1c425eb) | As strict | A grace period that doubles from 10 ms gives about that many in 3 s. The next 3 s may add only one | None |
| That test needs 10 commits, not 100 (9233224) | Restore | Found in this reading. The commit gives no reason for a tenth of the progress. No known bug covers it | Done: [l6](bugs/l6-slow-links.md) |
| 5 epochs for 1 after full logs (1c425eb) | Restore | The primary is healthy and its links carry the load, yet four elections pass. Nothing derives the five. No known bug covers it, but K26 and K42 show what elections cost | Done until the backlog has drained. One election is still allowed after that: [l6](bugs/l6-slow-links.md) |
| `LinkStall` stalls for 0.5 timeouts, not 1.6 (6428254) | As strict | An election after one timeout is the design. A second test requires no loss at 1.6 | None |
| One more heartbeat in `NoNodeIsProtectedWhileAReplicaIsDown` (0d84a30) | As strict | It read the status exactly at the timeout. The addition is the status's maximum age | None |
| The full-disk test expects no takeover (a7c523b) | As strict | Stricter: no loss and no refusal for twice the hold limit | None |

## Changes of 0.4.0

An independent reader (a model) found these weaker.

| Change | Reason | Action |
| --- | --- | --- |
| `FarEnd::has_stale_heartbeat` | A node's packets count as stray from a stale heartbeat until its next one, without a time limit | Done: it ends with that heartbeat's timeout |
| `simulated_port.cpp` (a39a3b8) | With `wait_for_disk`, a recovery may lose the policy that was in force at an emission | Done [in the system](bugs/unsynced-mtu-and-timeouts.md), with tests of its own. The check stays, and excuses nothing: the simulator's reloads only add deny rules, so no emitted packet can depend on one |
| `VlanProberTest` | The bound on broadcasts was an average over 30 s | Done: it holds for each second, with no change of the prober |
| `test_tunnel.py` | The primary and the gateway crashed together. A later crash of the gateway loses held first packets | Done: it has [both cases](bugs/bench-held-first-packets.md) |
| The recovery from backups in `test_fleet_reports.py` | It runs only once the agents have noticed that etcd is down | Done: it runs with etcd too |
| `loss_checks.py` | A late frame within 40 ms after a fault counted as a stall of the host, which excuses losses | Done: that margin is back |

## The bench's threshold for first packets

**Weaker**, by an independent reviewer (a model). The [threshold that first packets raise](bugs/latency-after-a-full-disk.md) also applies to steady packets. With a sync of 4 ms, those may
take 12 ms with no outage. Done: each bin now has the highest latency of its steady packets, and the old threshold applies to that. First packets, handshakes and closes keep the higher one.
`OutageAnalysisTest.TheSyncsOfOtherPacketsExcuseNoSlowSteadyPacket` fails without that. With 3 ms added to each sync, three runs of the original case passed.

## Later changes of system tests

The same reviewer found these weaker.

| Change | Reason | Action |
| --- | --- | --- |
| `test_faults.py`, half-working links | Losses may last almost 1 s, instead of 250 ms | Done: the old bound applies, unless an election was logged over 250 ms after the fault |
| `test_operations_under_load.py` | Each scrape may be unprotected for 3 s, with no evidence of a false alarm | Done: an unprotected scrape needs an election, or 10 ms of measured waits, in the 1.5 s before it |
| `probes_add_to_congestion` was deleted | Only a model bounded the loss that probes cause | Done: it is back, and fails above its old limit of 22%. Above 19% it is an expected failure. One run lost 20.3% |
| `test_a_routers_limit_on_echo_replies_is_no_impairment` | It lost its case of 50 replies a second. With that case, only 4 of 8 runs ended within 45 s | Done. The case is restored, and its group was protected within 3 s in 20 of 20 runs, eight of them beside ten busy loops on four CPUs. The earlier failures did not recur, so their cause is unknown |

## Changes for a contended host

An independent reviewer (a model) checked the changes of the [system](ci-on-a-contended-host.md), [fleet](fleet-tests-on-a-contended-host.md), [client](real-clients-on-a-contended-host.md)
and [C++](unit-tests-on-a-contended-host.md) tests, on a host with 41% steal time. Its verdicts for a quiet host are from reading. It accepted the changes that this table omits.

| Change | Reason | Action |
| --- | --- | --- |
| Summed waits explained losses, the generator's lag and the fleet's limits | The sum was 15 s in each second, so these checks could not fail | Done: only stalls count, with caps. A fleet may still lose up to 1% of its packets in a run with stalls |
| The client tests deducted every delay from their outage limits | That was 72 to 94% of the time | Done: only stalls count, except in waits that only detect a hang |
| One wait of 200 ms skipped all checks of a fault | It explains only losses | Done |
| Any election excused the losses in a cold replica's fault | The fault's own election did too | Done: it must precede the fault |
| The fault suites and the fleets keep their files on a tmpfs | Weaker: in CI they have no real sync times, even on a quiet host | Not done |
| `is_outage_explained` deducts all waits | On a contended host, 1 s becomes about 16. With the steal time of all CPUs it had no limit | Deleted in b694c046, with `cpu_waits.py`. See below |
| Stalls lowered the bound on the agents' read rate | A mutant passed | Done: the old bound is back. The mutant once passed that too |

## The changes of 0.5.0 (K51)

A model that wrote none of them checked what [their review](replaced-checks-0.5.0.md) had left.

| Change | Action |
| --- | --- |
| `MappingProperty` has 6 seeds instead of 20 (93da2ed4) | Done: 20 again, except under the sanitizers, whose time was the reason |
| PCP's epoch after a slow recovery (0fef4e62) | Done: the simulator requires the restart. A temporary mutant without it failed 2 of 4 seeds |
| A simulated stop may wait 6 or 20 s (886f8dca) | None. Those are the documented waits, and count only while the simulator sees their cause |
| Idle time omits a recovery (36d2a857) | None. The group clock continues from the last batch, and outages do not count toward a timeout |
| A mutant gets 1,000 seeds (8ffbf640) | None. It must break the same promise, with a seed that the product passes |
| Timeouts of 400 s (208457b0) | None. They detect a hang, and bound no promise. The slow backfill under a sanitizer is still untraced |

## What is still loose

| Check | Why it stays |
| --- | --- |
| `.ci/run` does not judge single outages, refusals or losses near a fault, and repeats single datagrams (c1f427ef, 0fef4e62). The deductions of measured waits in the rows above are deleted | A stall of its host fails each. It judges medians, and `.ci/full` the raw figures |
| An unplanned takeover fails no test of real processes | 2 ms of an interrupt cause one, and leave no evidence. The simulator fails any without a cause |
| The fleets keep their files on a tmpfs | Real syncs would make their tests depend on the host's disk |
