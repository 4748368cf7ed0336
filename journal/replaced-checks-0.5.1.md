# Are the replaced checks of 0.5.1 as strict?

A model that wrote none of these changes read them, from 756b5d5f to 90fd7cba. A row marked looser is not restored unless it says so.

Model-judged, by reading the removed and changed lines. No test was deleted as a file. Signature changes, `kRulesFlags` in headers and added cases are omitted.

| Test | Change | Verdict | Reason |
| --- | --- | --- | --- |
| `promise/checks.py`: `get_release_time`, `check_recovery_quarantine` | A block of a lost flow may change its subscriber 1.75 s after the recovery request | Was looser; the rule is restored | The 1.75 s replaced `port_block_quarantine` too, which hid [a bug](bugs/block-of-a-lost-flow-skips-its-rest.md). The checker now takes the longer of the two. Its quarantine is 0.7 s, so only `PortQuarantine.TheBlockOfALostMappingRestsLikeAnUnusedOne` tells the rules apart |
| `promise/record.py`: `get_quarantine_end` | By protocol, not by block size | Stricter for TCP, looser for UDP and ICMP | Intended: only TCP needs the long quarantine |
| `promise/test_promises.py` | A full address no longer excuses a TCP rebinding; the block corruption is at 1.5 s, not 2 s | Stricter; follows the row above | |
| `simulation/history_test`: `OnlyARecoveryFromOneState...`, `ALogWithACorruptBatch...` | Ports count as known only from three states. One corrupt log of three now gives unknown ports (FALSE became TRUE) | **Looser** | Safe for P3, but no longer checks that two intact states know the ports. The added `crash_nodes({2})` is only setup. These cases have no run records |
| `simulation/directory_owner_test` (two cases) | Recover three nodes, not two; the last case of the first uses no copy | **Looser** | The old last case showed that a node's copy of its *own* files is intact (`copy_files(disks[1])`); that expectation is gone |
| `simulation/stale_row_test` (three takeover cases) | "Connection has ended" became "row has an unconfirmed RST" | **Looser**, intended | A valid RST beside a crash now keeps the row for `tcp_established`. The cases still detect an undone RST |
| `simulation/stale_row_test`: lost challenge ACK | Expected failure became four passing cases, with `tcp_closed` raised to the transitory timeout | Stricter | The raised timeout is explained in place. The half-closed case passes too by now |
| `conformance/burst_property_test` | A burst also ends for inbound requests to a just-bound endpoint; later fragments are restricted with features | Slightly looser for old seeds, far more coverage | The inbound exclusion is not conditional on `has_features_`. The excluded orders are real differences between the two paths |
| `conformance/deterministic_test`: `ARecoveryQuarantinesAtMostAQuarter...` | `has_unknown_ports` true became false | **Looser** | The bound of a quarter is no longer checked with unknown ports. `AvoidingUnknownPorts...` asks only for 1,000 emissions |
| `conformance/mapping_property_test` | The model closes full cones after a reload | Equal | The model is still exact |
| `conformance/nat64_test`: `ReloadEnablesGrowsAndDrains` | 0 prefixes became 0 hosts and 2 prefixes | Equal | Intended: counters stay. This test no longer shows that the prefixes are ever freed |
| `recovery/power_loss_test` | Early end of the quarantine only at level 0; a reload may also be refused with "the last recovery lost"; no audit check for deterministic pools (new scenario) | Equal or stricter | Adds TCP and static-mapping double bindings. Throughput at level 1 has only the bound of 1,000 emissions, not 9/10 of the control |
| `recovery/random_primary.h` | Any `InputError` of `release_conflicting_spare_blocks` skips the policy | Slightly looser | It does not match the message |
| `audit/implied_releases_test` | Repeats come from `replay_events`, and any allocation at a recovery's time counts as one | Stricter | The test no longer supplies the repeats itself |
| `datapath/worker_test`: `ALateRequestStartsTheIdleTimeLate` | Expected failure removed | Stricter | Replaced in `late_request_test.cpp` |
| `port/tunnel_test` | Fixture's `hold_limit_ns` is 200 s | Slightly looser | These tests no longer run with the default limit |
| `simulation/power_losses`, `recovery_faults` | The excuse "the fence has seen" is removed | Stricter | |
| `simulation/automatic_recovery_test`, mutant `count_two_disks_as_intact` | Power cut became a kill; the mutant follows the inverted expression | Equal | |
| `simulation/far_end.h` | An epoch that a test assigns counts as durable | Equal | Keeps the old tests' meaning |
| `simulation/observed_host` | Digest deferred until the policy is installed | Equal | |
| `simulation/world.h` | Default level is the release's (1), not 0 | Equal, but less coverage | Level 0, which every upgraded group runs until `finalize`, is no longer the simulations' default |
| `operations/table_size_test` | The switchover workaround is removed | Stricter | |
| `operations/upgrade_test`, `system/` and `real_clients/test_upgrades.py`, `next_release.toml` | Levels 0, 1 became 1, 2 | Equal | |
| `operations/api_test`, `admin/request_forwarder_test`, `nat/unknown_ports_test`, `nat/record_group_test`, `datapath/load_shedding_test`, `fleet/*` | Refactoring or wider input | Equal | |

## From 8b6cd862 to 41f1723f

| Test | Change | Verdict | Reason |
| --- | --- | --- | --- |
| `operations/table_size_test`: `AReplicaWhoseConnectionsDoNotFit...` | The lower limit is reloaded before the stop | Equal | Only the setup, since a restart no longer lowers the limit |
| `real_clients/test_router_fence.py` | Waits for the exact BFD packet, not its prefix | Stricter | |
| `known_bugs/run`, `harness/network.py` | Finds scripts in subdirectories; an optional `should_wait` | Equal | |

## From 41f1723f to 45238dd6, and two earlier changes

| Test | Change | Verdict | Reason |
| --- | --- | --- | --- |
| `operations/reload_check_test`: `ThePoolMetricCountsBlocks...` | Its recovery is gone. A new case has one, with small blocks | **Looser** | The old part had to finish within a pin of 2 s. The new case reads the metric after the pin, so neither shows that pinned spare blocks count as used. The pin now lasts `port_block_quarantine`, so the old lines can return |
| `conformance/pcp_test`: `ARepeatedDeletionWaits...` | The mapping is created with the deletion's nonce | Stricter | The old deletion was refused, so the case failed with and without its fix. The assertions are the same, and one is added |
| `simulation/row_check_test`: `IncrementRowTest`, the test of the change to `RowChecker` | The traffic pauses, and the row's batch is chosen differently. With its mutant it expects a divergence, not a fetch | Equal | The assertions with the rule in force are unchanged. Traffic would turn the increment into a full fetch. `CopiedRowTest` still requires a repair with cold standbys. Its setup depends on the schedule |
| `known_bugs/slow_disks_bind_port_twice` | Its description only | Equal | It must now pass. It does not assert that a connection was lost or that the address filled, so it can pass without its trigger |
| `replica/sync_pacer_test` | The first latency lasts for four syncs, not one | Equal | The bounds are the same |
| `known_bugs`: four scripts of the fleet | The common harness; a kill instead of a power loss | Equal | They are expected failures with the same conditions |
| `operations/api_test` | `send_raw_request` can repeat | Equal | |

## From 45238dd6 to 90fd7cba

No seed was replaced, and no bound on a delay or a loss was raised. None of these tests was run for this review.

| Test | Change | Verdict | Reason |
| --- | --- | --- | --- |
| `simulation/half_working_test`: `ExpectedFailureUnevenLoss...` | It repeats its fault up to 20 times, until no election occurs | **Looser** | Changed because a new schedule failed it. An election ends the bug that it shows, so the repetition is fair, but the bound of 250 ms skips the discarded attempts |
| Mutant `delay_promotion` | It computes for 250 ms instead of sleeping | Equal | Changed because its control failed. A switchover to a sleeping target is undone, so the control showed no delay. The bounds are the same, and `StalledWinnersTest` has the sleeping winners |
| `simulation/single_faults` | A stall of `reset-scan` for over 1.2 s may cause a switchover | **Looser**, intended | That thread is now watched, and `LatentStallTest` requires the switchover. Shorter stalls still may cost nothing |
| `nat/spare_blocks_test`: `ADrainingBlockKeeps...` | No wait for the disks instead of 1 in 10,000; 161 blocks instead of 160 | Was looser by one block; both limits are restored | The block was the cost of the margin, which [is removed](bugs/margin-exhausts-pool.md) |
| `simulation/stale_row_test`: `ANewPrimaryReclaims...` | The RST is 1 s before the crash | **Looser**, intended | A RST beside the crash is now pinned. `RepeatedFailuresPinOnlyTheLatestResets` bounds the pins |
| `simulation/stale_row_test`: half-closed; `conformance/admission_test`: an expired row | Expected failures became passing cases | Stricter | Level 0 keeps the second as an expected failure |
| `conformance/admission_test`: three refusals of a row with its old filtering | They run at level 0 | Equal | Level 1 opens the row with the present filtering, which three cases and `AdmissionProperty` check |
| `conformance/admission_property_test` | 5 of each 20 seeds run at level 0, and only those have the two exceptions | Stricter | Level 1 has 15 seeds for each mode, not 20 |
| `conformance/portless_test` (three cases), `mapping_property_test` | A remote host rests for 120 s | Stricter | The model is still exact, and two cases assert the refusal during the rest. The third waits 120 s longer for the same records |
| `operations/reload_check_test`: `SmallSpareBlocksStayUnavailable...` | Blocks of 2, not 16, and a block quarantine of 1 s | Equal | Only such blocks are still withheld whole. Without the short quarantine the pin alone would pass it. `SmallSpareBlocksKeepMostPortsForTcp` has the sizes 4 to 32 |
| `simulation/automatic_recovery_test`: `ItStaysStaleWhenThePeerThatKnewRestarts` | It erases `peer-disks.json` | Equal | That file would hide its mutant. A new case keeps the file |
| `simulation/directory_owner_test` | `peer-disks.json` need not move with foreign files | Equal | The file is new, and each entry names its group |
| `replica/disk_writer_test`: `TheBacklogIsWritten...` | The error may clear after the sync, within the same timeout | Equal | The log no longer waits for the snapshot that clears it. A new case requires the sync within 40 ms |
| `datapath/opening_limiter_test` | The model has the `RefusalLatch` | Equal | It follows the worker, and its old assertions are unchanged |
| `recovery/sync_pacer_test` | 12 ms instead of 80, from 100 MB/s | Stricter | |
| `simulation/path_report_test` | The default log again, not 4 MiB | Stricter | |
| `recovery/replay_test` | Half of the threads that apply are borrowed | Equal | The total is the same |
| `.ci/run`, `known_bugs/run` | The step `previous-release` and `subscribers_at_quota_wait_for_disks` must pass | Stricter | Without the margin, the script is expected to fail again, as in 0.5.0 |
| `replica/snapshot_transfer_test`, `fetched_snapshot_test`, `recovery/power_loss_test`, `next_release.toml` | New parameters and signatures, with the old defaults | Equal | The old transfer cases and the simulator use no extra streams, which a real node does |

## After that review

The 250 ms bound of `ExpectedFailureUnevenLoss...` covers every attempt again, and `ThePoolMetricCountsBlocks...` has its recovery again.
`ALogWithACorruptBatchIsNoSecondState` now waits until each log's middle precedes its last write, and `IncrementRowTest` dates its row after any running increment. Two `DiskWaits` cases check blocks instead of waits, since the margin is removed.
Another model judged the first two changes equal, and found that one `DiskWaits` case had also lost its limit of blocks and its short quarantine, which are restored.

## The looser rows, restored

A model that had not made those changes wrote these. The existing cases keep their assertions.

| Row | Now |
| --- | --- |
| `history_test` | `VerifiedStatesTest` has the old expectations with run records: two states know the ports without the third node, and beside a corrupt log, which is itself no second state. Without run records the old ones were wrong, since a truncated log or a rolled-back volume passes for intact after a reboot. So was the one for two states of which one is torn: that case flips a byte of a batch that may have been synced |
| `directory_owner_test` | The old last case showed that two intact states know the ports beside a copy, not that a copy is intact. `VerifiedStatesTest` has that, and the two cases with two nodes |
| `deterministic_test` | `ARecoveryWithUnknownPortsQuarantinesAtMostAQuarter...` counts the withheld ports, and fills the quota. The old count of 24 mappings in the block required the lower half, where an unknown port is likely: [a bug](bugs/deterministic-pool-binds-port-twice.md) |
| `random_primary.h` | It skips a policy only for the message of a quarantined port |
| `known_bugs/slow_disks_bind_port_twice` | It is a harness error unless a connection was lost, new ones opened afterwards, and with `--full-address` the address refused one |
| `promise/checks.py` | Not changed. Its 0.7 s is the value of 0.5.0, and the checker has the documented rule, the longer of that and 1.75 s. The old check kept a block for the whole recovery quarantine, which level 1 ends on purpose. No run on real processes has a `port_block_quarantine` above 1.75 s, so that half of the rule still has only its unit test |
