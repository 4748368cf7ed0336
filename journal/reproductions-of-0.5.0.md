# The reproductions of earlier bugs

All 174 scripts ran once at 3a25bb05, five at a time on 20 of 32 vCPUs, while other work kept the load at 120 to 220. **159 passed,** among them the 13 of the bugs that were open at 2a8fb0b0.
Of the 161 older ones, 146 passed; at 2a8fb0b0, 155 did on an idle machine. Five of the other 15 passed when they ran again, two show known issues, and eight are outdated.
So at most 151 of the older scripts pass unchanged. None showed a new bug.

## Failed, and passed again without a fix

| Script | Failure |
| --- | --- |
| `routed_fence_opens_late`, `routed_many_pool_prefixes`, `routed_partial_routes_black_hole` | The harness unmounts the nodes' directory and then removes it, while they still run. A node that finds its files gone writes them again, as at 2a8fb0b0, and `rmdir` fails. A partial run on two overloaded vCPUs lost this race in five scripts |
| `withdrawn_candidacies_cause_recovery` | A pause of 138 ms took 176 and caused an election, so the harness gave up. It failed in the partial run too |
| `fetch_never_ends_on_slow_link` | Not protected after 60 s and 17 fetches. Three other runs took 27 to 35 s. Under the same load, 2a8fb0b0 took 53 s once and failed once |

## Known issues

`lost-tail-is-two-syncs` (K62) and `k15_fenced_frame_is_counted` still show their bugs, as at 2a8fb0b0. The scripts of K30 and K44 now pass.

## Outdated scripts

Each was compared line by line with the test that was to replace it. Three of those tests were weaker: none gave two histories the same position, the stale disk's checked only the group ID, and the
fetching voter's stopped at the election. So four scripts were ported to `tests/known_bugs`, where `.ci/full` runs them. A copied `state/` is now detected, so they roll back an ext4 volume and remove the run record.

| Script | Why it is outdated | Replacement |
| --- | --- | --- |
| `k9_different_histories_taken_as_one_log` | It expects a copied `state/` to be admitted | `equal_positions_hide_other_history` |
| `one_stale_disk_replaces_group_state` | The same, as at 2a8fb0b0 | `earlier_groups_disk_replaces_state`, which also fails on a revived connection or a lost rule |
| `k29_confirmed_node_exits_as_superseded` | The same | `confirmed_node_exits_as_superseded`, and `RejoinTest.ARunThatOnlyOnePeerHeardOfDoesNotSupersedeTheNextOne` |
| `fetching_voter_blocks_election` | One lost reload is undone without a fetch, as at 2a8fb0b0 | The script of that name, in which a mutant forces the fetch. Two reloads do not: the second command waits for the first |
| `reload_after_end_is_refused` | It expects the removal of a busy static mapping to be refused | `OperationsPoolChange.AStaticMappingIsAddedRightAfterAnEndAndRemovedWhileInUse` has a refusal, the end and the reload with no wait |
| `crash_leaks_ring_buffers` | It watches byte 1599 of a ring buffer, and so hangs for 600 s. NAT64's headroom moved the flag to byte 5 | `RingPortTest.TheNextProcessReclaimsOnlyTheBuffersThatACrashLeftUnpublished` crashes at the same point |
| `recover-elects-abandoned-branch` | Its power loss keeps the run records, so the second recovery never has the lower epoch | `HistoryTest.ARecoveryDoesNotElectAnAbandonedOne` |
| `recover_ignores_fetching_nodes_disk` | It expects no service 2 s after the crash, but the fetching node now loads its disk again and resumes after about 2 s. It passed once, on slower CPUs | `HistoryTest.ARecoveryLoadsTheNewerDiskOfAFetchingNode` and `SlowFirstFetchTest.TheReplicasResumeAfterThePrimaryCrashes` |

With 0.3.0 (9639e88), the first three replacements fail: c keeps the other history and the group stays degraded, all 500 connections are lost, and c exits. The fourth was not seen to fail.

The last two now also have scripts in `tests/known_bugs`, which check the connections, ports and rules on real processes. With the mutant `compare_across_histories`, `recover_elects_abandoned_branch` loses all 1,000 connections and the rule.
`recover_ignores_fetching_nodes_disk` accepts that the nodes resume by themselves, and was not seen to fail.

The last three scripts also ran as adapted copies:

| Change | Result |
| --- | --- |
| `IN_USE_FLAG_OFFSET = 5` | Passed: no buffer stays in use |
| The power loss removes the run records, and the script asserts that the second epoch is lower | Passed: no connection is lost or rebound, and the reload is kept |
| The group may resume by itself | In two runs, none of 100,000 connections was lost, and the rule was kept |

`bfd_source_port_violates_rfc5881` reads `docs/routed.md`, and failed while that page was gone. It is now an index.
