# The reproductions of earlier bugs, at 81702bf2

All 174 scripts ran once on an otherwise idle machine with 32 vCPUs: 162 passed, among them the 13 that failed at 2a8fb0b0. Of the 161 older ones, 149 pass; at 2a8fb0b0, 155 did.

| Script | Result | State |
| --- | --- | --- |
| `lost-tail-is-two-syncs`, `k15_fenced_frame_is_counted`, `k30_service_stops_until_recover` | The bug shows | Known issues, as at 2a8fb0b0 |
| `one_stale_disk_replaces_group_state`, `fetching_voter_blocks_election` | The harness fails | Outdated at 2a8fb0b0 already |
| `k9_different_histories_taken_as_one_log`, `k29_confirmed_node_exits_as_superseded` | The harness fails | They expect a copied `state/` to be admitted. Adapted copies passed on an earlier commit |
| `reload_after_end_is_refused` | The harness fails | It expects the removal of a busy static mapping to be refused. An adapted copy passed on an earlier commit |
| `replacement_behind_gateway`, `lone_survivor_lookup` | The group is never protected: "a gateway does not answer, or its interface is faulty" | **New, and open.** Their router answers only ARP, so the gateway's path is probably unmeasured. Neither has been traced or adapted |
| `crashed_nodes_kernel_forwards` | The harness cannot remove its directory | Not rerun |
| `withdrawn_candidacies_cause_recovery` | A pause took 139 ms, so the harness gave up | Not rerun. It depends on timing |

The same commit passed the whole `.ci/run` in a new clone, without a compiler cache, in about 15 minutes on 32 vCPUs. `.ci/full` has not run, nor has `.ci/run` beside 16 busy loops.
