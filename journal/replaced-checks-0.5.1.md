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

## From d399754f to b999b644

Model-judged, by reading the removed and changed lines; nothing was run. Signature changes, moves, added cases and expected failures that became regression tests are omitted.

| Test | Change | Verdict | Reason |
| --- | --- | --- | --- |
| `operations/mapping_test`: `ARunningRemovalDoesNotDelayAStop` | On a busy host, the fastest of up to ten stops must remove the admin sockets within 2 s. Before, the only stop had to exit within 15 s | Stricter for a constant delay, **looser** for an intermittent one | A stop that waits the removal's 20 s in nine of ten tries passes there. The old bound was not wrong, and could apply to every try. Equal on a quiet host |
| `simulation/single_faults`: a stall of `reset-scan` | If the stall hits the scan's burst and may cause a handover, that node may lose its packets and fetch | **Looser**, intended | [The former primary cannot replay](bugs/stalled-reset-scan-costs-an-election.md) while that thread may write a row. The other nodes' bounds stay, and more seeds hit the burst, since a long stall now comes with scans |
| `simulation/single_faults`: a stall of `bulk` | A handover is allowed 100 ms sooner | Slightly looser | It follows the sender's new stall detection |
| `simulation/packet_checker`, `traffic` | A packet for the deterministic pool's address may leave on the outside while no live flow has that address | **Looser** than needed | The old check was [wrong for a retired address](bugs/k49-simulator-expects-hairpin-to-retired-address.md). The new one does not read the policy, so it also excuses an idle address that is still in the pool |
| `simulation/power_losses` | Each store's last synced batch other than 0, instead of its present one | Equal | The old sample [missed a batch](bugs/simulator-misses-a-synced-batch.md). The recovery must keep the same batches that P3 now counts |
| `simulation/state_fetch_test` | The fetch stalls after its first connection, not its first chunk | Equal, but less coverage | These cases no longer stall between the policy and the first row |
| `simulation/automatic_recovery_test` (two fixtures) | They clear the run records' peer positions, or reboot the emptied machine | Equal | That new evidence would hide their mutants. A new case relies on it |
| `simulation/stale_row_test`: `RepeatedFailuresEndNoEarlierPin` | Every pin stays, not only the latest 256 | Stricter | `CrashLoopTest` has the new limit, and an expected failure for its cost |
| `simulation/stale_row_test`: `ANewPrimaryLimitsThePins...` | Six crashes and a quota of 6, not four | Equal | The limit now spares the whole window of one crash, which the loop must outlast. The oldest pin must still end and the newest stay |
| `simulation/routed_metric_test`, `attach/metric_policy_test` | MED 5 lasts until the dead node returns | Equal | The return to MED 10 is checked after a cut and after the node's return |
| `simulation/index_check_test`, `process`, `scenario` | More corruptions, streams and checkpoints | Stricter | |
| `fleet/outdated_file_test`: `RemovedMachinesWithErasedDisks...` | An expected failure became a passing test of the same result | **Reclassified, not fixed** | It asserts that the erased machines begin a new fleet. Its new first half checks that one agent with a copy prevents that |
| `fleet/agent_test`, `address_model`, `system/test_fleet_machines.py` | They wait for a removed shard's quarantine, or skip it | Equal | Only `ARemovedShardsAddressesRest...` among these checks the quarantine; the model treats every claim as rested |
| `fleet/store_test`, `known_bugs/placement_exceeds_memory` | The machines also have a start's 192 MiB | Equal | Two members of 264 MiB still exceed the script's 500 |
| `conformance/mapping_property_test` | A subscriber that reopens GRE or ESP to its resting host may get any of its permitted addresses | Slightly looser, intended | A rest is no longer a connection, and keeps no subscriber on its address. Other subscribers are still refused exactly |
| `conformance/portless_test`: `AnAddressDrainsOnlyWithoutThem` | The address drains 120 s later | Equal | Intended, and checked from both sides |
| `conformance/block_handover_test` | A stranger is refused an inherited block | Stricter | The old case asserted the bug |
| `conformance/admission_property_test`, `burst_property_test` | `FTNAT_FORMAT_LEVEL=1` waives one covered case; every fourth burst seed has level 0 | Equal | The default run demands all cases |
| `datapath/ring_order_test` | The worker runs for at most 1,000 steps, not until it is idle | Slightly looser | Only the new cases with a buffer shortage need that. The old ones no longer notice a worker that never becomes idle |
| `paths/segment_faults_test` | Without probe addresses, a switch that filters IPv4 ends the protection | Equal | Intended. Both variants still lose no packet |
| `peer/bulk_delay_control_test` | New in this range, and loosened within it to 75 to 90% of the rate on long or shared paths, and 8 ms on the long one | Looser than its first version | That is the cost of the periodic probes. The slow link keeps 99% and 5 ms |
| `known_bugs/stalled_stream_blocks_return` | The node must forward and a status must name the stall, instead of `protected` | Looser, rightly | A group with a stalled thread is degraded. It must still be protected afterwards |
| `real_clients/test_peer_links.py` | Samples count from 1.5 s after the 500th flow | Equal on a quiet host | A rate limit is no fault before the log exceeds it |
| `real_clients/group.py` | On a busy host, a switchover is also repeated after "is not the primary" | Slightly looser | It does not check that an election happened, and one try must still succeed |
| `bench/group/counter_reader` | A failed read is repeated | Slightly looser | It catches any `std::runtime_error`, not only the refusal without a lease. The comparison is unchanged |
| `promise/test_promises.py` | The control takes any emitted packet if no large one was emitted | Equal | `check_reloads` reads only the sent size |
| `system/report_checks.py`, `test_broken_builds.py` | Lost counts and packets are excused only beside a measured stall | Stricter | |
| `system/test_fleet_reports.py`, `known_bugs/slow_forwarded_listing_delays_stop`, `slow_disks_bind_port_twice`, `recovery/random_primary.h`, `power_loss_test`, `attach/xdp_port_test`, `real_clients/nat64_network.py` | No repetition; 2 s, not 6; the trigger is asserted; one message; the blocks' batches; a shorter timeout; duplicate address detection | Stricter | |
| `simulation/history_test`: `VerifiedStatesTest`, `conformance/deterministic_test` | The restored checks of the previous section | As strict as the old ones, given run records | Both outcomes are asserted for a corrupt log and for a copy, and the quarter is counted exactly |

## From b999b644 to 186a9066, and what earlier reviews omitted

Model-judged, by a model that wrote none of the changes. It ran what a row says that it ran.

| Test | Change | Verdict | Reason |
| --- | --- | --- | --- |
| `test_a_node_delays_its_sessions_while_its_ipv6_address_is_tentative` | At its end the node's own address became valid, instead of a second one | Was looser; both cases run now | The stated reason was wrong: with a second address, the node stayed protected in 11 of 11 runs. But the old setup was wrong too. Its `retrans_time_ms` of an hour left the routers unresolved after a lost solicitation, and the node impaired, in 3 of 3 runs with such a loss. That is the likely cause of its failure, whose neighbor table was not kept. With `dad_transmits` instead, 13 of 13 runs were protected, three of them with the loss |
| `test_a_state_of_version4_opens_whole_under_a_lower_limit` | Up to a quarter of the draining blocks may move | The old check was wrong | Sampled every 20 ms: with the lower limit, 128 draining blocks became 123 within 30 ms of the election, while the spare and used blocks stayed 669 and 27. Without it none moved in 8 s, and `test_directories_open_whole` keeps the exact count. Connections, used blocks and each subscriber's blocks are still exact |
| `CrashLoopTest.ANewPrimaryLimitsThePinsWithoutAFurtherCrash` | Six crashes and a quota of 6, not four | Equal | Four crashes span 9 s of RSTs, which [one crash can pin](bugs/one-crash-ends-pinned-connections.md), so the old test demanded that bug. Six is the least count that spans over 13 s |
| `.ci/run` | It runs `tests/real_clients/test_real_time.py` after the other clients' tests | Equal | The same tests, bounds and controls, and either failure fails the step. The bounds are for a host that is not overloaded |
| `test_an_upload_that_the_server_aborts_does_not_stay_established` | Each upload has a port of its own | Equal | It still needs ten closed rows. Two uploads from one port rightly share a row. By calculation ten ephemeral ports repeat in about 1 of 300 to 600 runs, so the presumed cause is plausible, but not shown |
| `IpfixTest.EveryEventKindDecodes` | Its five refusals have no ports, and one is added | Stricter | A refusal's ports now hold a NAT64 limit, so the old input is no longer a plain refusal. Every old expectation stays |
| `expect_prompt_stop` | Each try is bounded by 15 s again | Stricter | |
| `known_bugs/run` | More regression tests, subdirectories, and the build of 0.5.0 | Stricter | A listed script must pass instead of fail. The only name that left the list had joined it after 0.5.0 |
| `known_bugs/wrong_clock_causes_false_audit_gap` | Its clock library moved to the harness | Equal | The same offset and assertions, and it must now pass |
| `known_bugs/harness/network.py` | `should_wait` | Equal | The default still waits for protection |
| `RowChecker` | It only logs and counts a row that a peer may have copied, also by an increment | Right | A wrong row on this node, and a wrong row on the primary that the third node has copied, give the same three digests. A repair in the second case destroys the only good row, which `count_increment_as_vote` and the new mutant `count_fetched_row_as_vote` show. `RowRepairTest` and `CopiedRowTest` require the repair wherever the votes are independent, and the count raises `FtnatRowsDiffer` |

## The last looser checks, tightened

These need a second reader themselves. They only add conditions.

| Check | Now | Shown to fail |
| --- | --- | --- |
| `recovery_quarantine`, UDP and ICMP | At level 1 a port is withheld from every protocol, and for at least `port_block_quarantine`. The 1.125 times `tcp_established` of the old check is no promise there, but it is at level 0, where `--format-level 0` has the old rule for ports and blocks, in two new configurations. The traffic of the quick check now outlasts the quarantine; it ended after 1 s | 14 doctored records fail 10 ms before each end and pass at it. A temporary mutant with a quarter of the short quarantine failed 1 of 2 runs with blocks of 4 ports, and not its one run with 512 |
| `quarantine` and `recovery_quarantine`, a block's rest | `--block-quarantine-s 3` is a configuration, in which a recovery replaces the active subscribers | A temporary mutant with the rest of 1.75 s passed 5 of 5 runs while the subscribers stayed, since each took its lost block again. With the replacement it failed 1 of 6. So the unit test remains the reliable one |
| `PacketChecker::record_egress` | From a pool's confirmation until its removal begins, no packet to its address may leave on the outside. The checker still reads nothing of the policy. A draining address without a live flow stays excused, since no promise dates its retirement for the checker | `IdlePoolAddressTest`, with a confirmation that the group never gave |

At a load average of 50 to 320 on 32 vCPUs, 186a9066 passed the quick check 6 of 6 times, six configurations of 60 s (the three new ones and the tunnel among them), and eight short runs with a quarantine of 3 or 5 s.
The simulator passed 150 further seeds of its mapping faults.

## From 186a9066 to f09eeda8

Model-judged, by reading the removed and changed lines. Signature changes, added cases and expected failures that became regression tests are omitted, as are the reader's own changes above.

| Test | Change | Verdict | Reason |
| --- | --- | --- | --- |
| `test_a_node_that_is_killed_after_its_zebra_has_failed_has_no_routes` | It waits for the node's blocking rules before the kill | Equal for its subject | The status precedes the rules, so the old test killed the node in between at random. The assertions after the kill stay. A kill in that interval leaves the routes, as one before the detection does, which the manual says |
| `known_bugs/stop_after_zebra_failure_black_holes_flows` | The node must not be protected, where the script waited for that | Stricter | That status was the bug. The bound on the loss is the same |
| `test_an_agent_without_etcd_and_free_space_announces_its_groups_new_address` | The spare machine is drained before the crash | Equal | Only the setup, which raced with the member's replacement |
| `known_bugs/fleet_upgrade_strands_connection_records` | `run` gives it the new `--spares` | Stricter, but another case | No drain then returns a member to its records, and it must pass. The old case passed once when run for this review, and `run` no longer has it |
| `known_bugs/cold_takeover_with_large_pool_is_slow` | It waits for three seconds without a loss before the crash | Equal | Only the setup of an expected failure |
| `known_bugs/hairpin_between_vlans_is_lost`, `simulation/index_check_test`, `CrashLoopTest`, `attach/zebra_guard_test`, `fleet/group_model` | Moved code and new parameters | Equal | The old cases keep their input and assertions |
| `CrashLoopTest.ThePinsOfAFaultStayInAFullQuota...`, which no release had | It became `LongFaultTest.ExpectedFailureACrashEndsThePinsOfStalledThreads`. A passing case has stalled streams instead | **Reclassified, not fixed** | That part of [its fix](bugs/long-fault-and-one-crash-end-pins.md) caused another bug and was undone. The README's known issues name the test |

## A second reading of those changes, and from f09eeda8 on

Model-judged, by a model that wrote none of the changes but the last row's. It read the diffs, and ran only what a row says.

| Commit | Check | Verdict | Reason |
| --- | --- | --- | --- |
| 4b0119da | `recovery_quarantine` | Stricter | At level 1 and a quarantine of 0.7 s, each old end stays: 2.25 s, 2.8125 s between TCP mappings, and 1.75 s for a block. Its key no longer has the protocol, which hides no holder, since a port serves one protocol at a time. The doctored records have fixed times since 0933644b |
| 4b0119da | `unsolicited`, after a link's fault | Stricter | Each new end of a delivery is at most the fault's end, which was the old one. It takes a request to be dated when its packet was sent or emitted, as the check already does outside faults. So a long stall of the host during a cut has less slack than before; the first thing to examine if this check fails on a starved host |
| 4b0119da | `--format-level` for every first start | Equal | 0.5.0 has that option too, hidden. `--upgrade-from` now needs `--format-level 0`, as its page says, and no script uses it |
| c78f31d6 | `PacketChecker`, `PcpClient`, `CopiedRowTest` | Stricter | They only add conditions, in simulated time. The pool's rule is suspended before each change, and starts only with a confirmed addition |
| c78f31d6 | `MappingProperty` | Stricter, and more than it meant | Clang 14 defines neither `__SANITIZE_ADDRESS__` nor `__SANITIZE_THREAD__`, so the sanitizers' builds run 20 seeds too, not 6. That costs only time: a case takes under 1 s in the release build, and its timeout is 900 s |
| 0aeb6e51 | The tentative IPv6 address | Stricter | The old case stays beside the new one. The address is tentative for 255 s, of which the assertion needs the node's start and 3 s |
| 8a8bb7e2, f09eeda8 | `CrashLoopTest`, `WorldSettings` | Equal | The new parameters default to the old values |
| f09eeda8 | `LongFaultTest` | **Reclassified, not fixed,** as the section above says | The expected failure has the old input, and its setup still asserts the pin |
| 2def7d66, 87bf2d22, 849740ad, and the others from d2acef55 to d99f2e92 | Instruction counts, scripts and models | Equal or stricter | Added cases, moved code and setup. The openings are counted after the old figures of their load |
| 9fb48247 to cd6c9038 | `test_vhost_user.py`, `new_zebra_unblocks_orphaned_bgpd` | Equal | One more parameter, and a shared function. The rest are added cases |
| b76ce45c, 8d4449f2, 47df9bf3 | `FleetAgentTest`, `GroupModel` | Equal | A shared function finds the only spare machine, and the model's new field is empty by default. The added cases use simulated time or none |
| fae2a5d9 | `PortQuarantine.IdleIpv6SubscribersGiveWayToNewOnes` | Stricter; it has had no second reader | When run at level 0, which has the bug, the old test passed, so it did not show its fix. The new subscribers now stay active: none is refused at level 1, and some are at level 0 |
