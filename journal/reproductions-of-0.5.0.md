# The reproductions of earlier bugs

All 174 scripts ran once at 81702bf2, on an otherwise idle machine with 32 vCPUs: 162 passed, among them the 13 that failed at 2a8fb0b0. Of the 161 older ones, 149 passed; at 2a8fb0b0, 155 did.
The twelve others were then examined with [probes that yield](probes-that-yield.md). Four of them now pass, and each test named below passes.

| Script | At 81702bf2 | Now |
| --- | --- | --- |
| `replacement_behind_gateway`, `lone_survivor_lookup` | Never protected | **Fixed, and pass unchanged.** Their only gateway has a router that answers nothing but ARP, so its link counted as silent. `OnlyGateway.NeedsAnAnswerToItsProbesOnlyIfItHasAProbeAddress` |
| `crashed_nodes_kernel_forwards` | The harness could not remove its directory | Passed one rerun, with no fix |
| `withdrawn_candidacies_cause_recovery` | A pause took 139 ms, so the harness gave up | Passed one rerun, with no fix |
| `k9_different_histories_taken_as_one_log` | The harness fails | Outdated: it expects a copied `state/` to be admitted. `SimulationHistories.KeepTheLastConfirmedReload` compares all three nodes' states after stale disks |
| `k29_confirmed_node_exits_as_superseded` | The harness fails | Outdated in the same way. `RejoinTest.ARunThatOnlyOnePeerHeardOfDoesNotSupersedeTheNextOne` has its sequence |
| `reload_after_end_is_refused` | The harness fails | Outdated: it expects the removal of a busy static mapping to be refused. `OperationsPoolChange.AStaticMappingIsAddedRightAfterAnEndAndRemovedWhileInUse` covers the reload right after an end |
| `one_stale_disk_replaces_group_state` | The harness fails | Outdated at 2a8fb0b0 already. `HistoryTest.AnEarlierGroupsDiskWithAHigherEpochIsDiscarded` |
| `fetching_voter_blocks_election` | The harness fails | Outdated at 2a8fb0b0 already. `RejoinTest.AFetchingNodeDoesNotVoteByTheBatchesThatItHasLost` |
| `lost-tail-is-two-syncs`, `k15_fenced_frame_is_counted`, `k30_service_stops_until_recover` | The bug shows | Not rerun. They are known issues, as at 2a8fb0b0, and each has an expected failure in the README |

The replacements of K9, K29, the stale disk and the fetching voter run the real protocol in the simulator, not separate processes. They were chosen by the journal's entries on those bugs; nobody has compared them line by line with the scripts.

81702bf2 passed the whole `.ci/run` in a new clone, without a compiler cache, in about 15 minutes on 32 vCPUs. It has not run beside 16 busy loops.
