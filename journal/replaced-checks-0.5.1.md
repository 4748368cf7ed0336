# Are the replaced checks of 0.5.1 as strict?

A model that wrote none of these changes read them, from 756b5d5f to 41f1723f. The rows marked looser are not restored yet.

Model-judged, by reading the removed and changed lines. No test was deleted as a file. Signature changes, `kRulesFlags` in headers and added cases are omitted.

| Test | Change | Verdict | Reason |
| --- | --- | --- | --- |
| `promise/checks.py`: `get_release_time`, `check_recovery_quarantine` | A block of a lost flow may change its subscriber 1.75 s after the recovery request | **Looser** | Intended for "a quarantine pins no block". But the 1.75 s replaces `port_block_quarantine` too (`min(release_s, request_s + 1.75)`), and the invariant of the quarantine says "Blocks keep their 120 s rest". For lost-tail blocks nothing checks that rest now. Ports are checked as before |
| `promise/record.py`: `get_quarantine_end` | By protocol, not by block size | Stricter for TCP, looser for UDP and ICMP | As 1.3 intends |
| `promise/test_promises.py` | A full address no longer excuses a TCP rebinding; the block corruption is at 1.5 s, not 2 s | Stricter; follows the row above | |
| `simulation/history_test`: `OnlyARecoveryFromOneState...`, `ALogWithACorruptBatch...` | Ports count as known only from three states. One corrupt log of three now gives unknown ports (FALSE became TRUE) | **Looser** | Safe for P3, but no longer checks that two intact states know the ports, which 1.2 asks. The added `crash_nodes({2})` is only setup. These cases have no run records |
| `simulation/directory_owner_test` (two cases) | Recover three nodes, not two; the last case of the first uses no copy | **Looser** | The old last case showed that a node's copy of its *own* files is intact (`copy_files(disks[1])`); that expectation is gone |
| `simulation/stale_row_test` (three takeover cases) | "Connection has ended" became "row has an unconfirmed RST" | **Looser**, intended (1.6) | A valid RST beside a crash now keeps the row for `tcp_established`. The cases still detect an undone RST |
| `simulation/stale_row_test`: lost challenge ACK | Expected failure became four passing cases, with `tcp_closed` raised to the transitory timeout; half-closed stays an expected failure | Stricter | The raised timeout is explained in place |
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

## Later changes (8b6cd862..41f1723f, read at 14:20; nothing newer at 14:30)

| Test | Change | Verdict | Reason |
| --- | --- | --- | --- |
| `operations/table_size_test`: `AReplicaWhoseConnectionsDoNotFit...` | The lower limit is reloaded before the stop | Equal | Only the setup, since a restart no longer lowers the limit (6.2) |
| `real_clients/test_router_fence.py` | Waits for the exact BFD packet, not its prefix | Stricter | |
| `known_bugs/run`, `harness/network.py` | Finds scripts in subdirectories; an optional `should_wait` | Equal | |
