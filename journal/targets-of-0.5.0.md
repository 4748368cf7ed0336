# The targets of 0.5.0

A model that wrote none of the code compared each target of this release with its evidence. It built and ran nothing. It read the journal, [Performance](../docs/performance.md), most of the cited tests with real clients,
and a dozen of the C++ tests; it identified the others by name. Another model entered the results of the last runs.

**Met** needs the target's own load, settings and number of runs, and the row names any deviation. **Missed** means that a run contradicts the target. **Not tried** means that no run had its conditions, and the row names what ran instead.
A test without a further remark is part of `.ci/run`. The *reference load* is `kenmare.toml`. On one host, an outage meets its target only if `slow_threshold_us` is 1,000.

| Topic | All targets met | What fails |
| --- | --- | --- |
| [The wrong answers of 0.4.0](#the-wrong-answers-of-040) | No | Every case is fixed. Few tests were recorded as failing without their fix, one lead was not measured, and five reproductions needed a second run |
| [Checks and CI](#checks-and-ci) | No | The time of CI, the run beside 16 busy loops, and some weaker checks |
| [Real networks](#real-networks) | No | DPDK's median outage, and 100 Gbps on DPDK |
| [Planned changes](#planned-changes) | No | The last stop's time, reloads behind routers, random crashes at the reference load, and two seeds |
| [The connection rate](#the-connection-rate) | No | All but a first packet's latency and the repair of a row |
| [The packet rate](#the-packet-rate) | No | Every row |
| [Power loss and sites](#power-loss-and-sites) | No | New connections after a power loss, a machine's loss among 48, and one seed |
| [Pools, classes and forwards](#pools-classes-and-forwards) | Yes | |
| [Diagnostics and connection records](#diagnostics-and-connection-records) | Yes |  |
| [NAT64](#nat64) | No | The packet rate |
| [The release](#the-release) | No | The manual's length, a whole run of `.ci/full`, alternated figures, and a review of all new code |

## The wrong answers of 0.4.0

Each case was to pass, with a deterministic test in CI that fails without the fix. Every case has a test. The 13 scripts that showed their bugs at 2a8fb0b0 [pass now](reproductions-of-0.5.0.md).

| Invariant | Case | Test | Remaining exception |
| --- | --- | --- | --- |
| [Stray RSTs](stray-resets.md) | A bad checksum | `StrayReset.ResetsAndFinsWithABadChecksumAreTranslatedAndChangeNothing` | |
| | Far beyond the window | `StrayReset.OnlyAResetJustAfterTheWatermarkShortensTheTimeout`, `StrayReset.AnUnconfirmedResetEndsTheConnectionOnlyOverThreeQuartersOfALimit` | |
| [Exports](export-from-the-trail.md) | A clean restart; a new group, and its quarantine | `OperationsSyslogRestart.EachHoldingBeginsOnceAndEndsOnceThroughARestartAndANewGroup`, `ImpliedReleases.*`, `BlockHandover.*` | An inherited block is taken in place of a refusal |
| | [A removed shard](address-release.md) | `FleetShardRemoval.*`, `OperationsSyslog.AGroupGivesUpItsAddressesWithAReleaseOfEveryHolding` | It needs a quorum. The next shard may use the ports without a quarantine |
| | A recovered shard's moved address | `FleetAgentTest.ARestoredAddressOfAnotherShardIsReleasedAtOnce` checks the request, and `BlockHandover.OnlyARemovedAddressGivesUpItsQuarantinedBlocks` its effect | |
| [Owners](directory-owners.md) | Another group's trail | `LookupWithoutFleet.AnotherOwnersTrailDeniesNoHolderAlthoughItHasTheFilesPool` | |
| | A foreign disk | `DirectoryOwnerTest.ALaterGroupsDiskWithAnotherKeyIsSetAside`, `OperationsForeignDisk.*` | An original with the same key is still ordered by its last change. A later directory of 0.4.0 needs `ftnat recover` |
| | A restored audit backup | `AuditTest.AnEarlierGroupsRestoredBackupLeavesEachFileWithItsGroup` | |
| | A replaced machine | `MachineOwnerTest.*` | The agent exits instead of starting empty |
| | Exchanged names | `DirectoryOwnerTest.TheKeyCanChangeAndTwoNodesCanExchangeTheirNamesDuringACleanStop` | Exchanged directories need `ftnat recover` |
| Copies | Two backups | `DirectoryOwnerTest.TwoBackupsAndAnEmptyDiskResumeOnlyThroughARecovery` | |
| | A copy as the second state | `DirectoryOwnerTest.ACopyIsNoSecondStateHoweverOftenItsNodeStarts` | |
| | Reads that hang | `HangingDiskTest.*` checks the directory. `hanging_reads_block_start` checks the group, in `.ci/full` | |
| Confirmed changes | [A rule and a hairpin](hairpin-rules.md) | `Stateful.ADenyRuleOnInsideEndpointsMatchesAHairpin` | |
| | A rule that cannot match; a pool address in a rule | `RuleWarnings.*`, `Stateful.AnInboundRuleThatNamesAPoolAddressMatchesTheExternalEndpoint` | The check is sound but incomplete |
| | [A lost update](bugs/concurrent-reloads.md) | `OperationsDelayedRequest.AReloadListsTheChangeOfAnotherOneThatItUndoes` | |
| | [A forward in use](static-mapping-removal.md) | `MappingRemovalTest.*` | |
| [Inbound floods](inbound-limit.md) | A full cone | `InboundQuota.*` | |
| [Outages](bugs/inside-outage-expires-udp-flows.md) | The inside is down | `OneSidedOutageTest.*` | An outage of the outside alone still counts as idle time |
| [The kernel's table](kernel-table-and-fence.md) | Discard routes, nexthop objects, a deleted nexthop, another table | `KernelRoutesTest.*`, `test_frr_needs_no_nexthop_compat_mode` | |
| | Slow BFD; BFD's source port | `BfdSessionsTest.*`, `test_a_slow_bfd_session_is_no_protection`, `test_bfd_has_the_source_ports_of_rfc_5881` | The operator must install the port range's file |
| | A failed zebra | `ZebraMonitor.*`, `test_a_node_that_is_killed_after_its_zebra_has_failed_has_no_routes` | A kill within the 750 ms of the detection |
| [Paths](one-way-to-judge-a-path.md#tests) | All eight | `tests/paths`; that entry maps each script to its test | A single gateway with on-link subscribers is protected without a measurement |
| [Fleet reports](fleet-report-trust.md) | A restart of etcd; `rebalance_members` | `FleetAgentTest.ANewLeaderOfEtcdDoesNotMakeADeadFleetProtected`, `FleetDefaults.*` | Lease checkpoints, and over 1,000 leases, were not run |

| Lead | Verdict | Result |
| --- | --- | --- |
| A routed reload lost packets | Met | [52 reloads lost nothing](bugs/split-prefix-loses-packets.md). A related bug with FRR was fixed |
| Two groups were never protected again | Met | [Not repeated](bugs/k49-repeated-tests.md#two-leads-checked-again) by six rounds of SIGSTOP, which is milder than a host's stall |
| `BurstProperty` failed for 10 seeds | Met | [The test's fault](bugs/burst-property-nondeterminism.md), which hid a real one. Both are fixed, and 4,000 seeds pass |
| Established packets waited 207 ms on lossy links | **Not tried** | [Only reasoned](bugs/k49-repeated-tests.md#two-leads-checked-again): the kernel had no `netem`. The simulator's similar case [was shortened](lossy-primary-delays-a-replica.md) |
| A TCP traceroute lost probes | Met | Fixed: `Tcp.UnansweredSynsPassAtAnyRateAndTheLastOneConnects` |

| Target | Verdict | Evidence |
| --- | --- | --- |
| Each case passes, with a test in CI | Met | The first table. The tests with real processes wait for events, and are not deterministic in the simulator's sense |
| Each test fails without its fix | **Not tried** in full | The journal records it for four routed tests, the paths and the fleet's reports. For the other tests it has only the failure of the original script or case with 0.4.0 |
| An independent test tried to break the fixes | Met, with gaps | [Packets and reloads](independent-test-of-packets-and-reloads.md), [exports and disks](independent-test-of-exports-and-disks.md) and [the networks](independent-test-of-the-networks.md) made 15 finds, all fixed since. None covered hanging reads, FRR's two cases or the tunnel's gateways |
| The reproductions are no worse than at 2a8fb0b0 | **Missed** in the one whole run | 159 of 174 passed at 3a25bb05, against 155. But of the 161 older ones 146 passed, against 155. Five passed in a second run, six more are outdated, and two are fixed. The host's load was 120 to 220 |
| An outdated script is replaced by one as strict | Met | [All eight](reproductions-of-0.5.0.md) have a replacement. Four of those run only in `.ci/full`, and one was not seen to fail |

Of the bugs that other work was to fix, `service_stops_until_recover` and both of the pools are fixed. `fleet_rollback_waits_for_fetch`, `crash_in_storm_is_slow` and `scripts/fault-suite` are still [known issues](../docs/known-issues.md).

## Checks and CI

| Target | Verdict | Evidence |
| --- | --- | --- |
| `.ci/run` passes twice in a row in about 15 minutes, at most 20, on 32 idle cores | **Missed** on a new machine | It takes [25 minutes](flaky-tests-of-0.5.0.md#the-time-of-ci) there. With a filled compiler cache it passed twice in a row, in 18.4 and 19.0 minutes, at 59eaf27c and 1efa07bf |
| It passes beside 16 busy loops | **Not tried** as stated | The whole run passed at 3a25bb05 in 54 minutes, beside other work that kept the load at 85 to 320 |
| The slow controls fail on idle cores | Met | They are tests of `.ci/run`: `test_control_*` in both `test_real_time.py`. [Their figures](checks-that-can-fail.md#the-medians) |
| They fail beside 16 busy loops | **Not tried** as stated | They did on six shared CPUs at a load of 10 to 40, and in the run above |
| Each of 41 regression scripts runs, or has an equal | Met | 27 run in `.ci/full`, and 14 became tests of `tests/paths` |
| Instructions are bounded; the bench's verdict counts refusals | Met | `tests/datapath/test_instructions.py`, `Verdict.*` |
| Someone else confirms that each replacement is as strict | **Missed** | [The review](replaced-checks-0.5.0.md) was made, and lists checks that are weaker in both scripts |

## Real networks

| Target | Verdict | Evidence |
| --- | --- | --- |
| Routed, 20 silent crashes: a median of 10 ms and a worst of 25 | Met on a quiet host | 8.5 and 10.3 ms at d22c93bd, and 8.7 and 12.4 at 682bedfd, each alone on the machine. Beside other tests, the median was 12.6 ms at 08320be3 |
| That is reported with FRR and with 1,000 prefixes | Met, with fewer crashes | 63.6 and 188 ms in 10 crashes; 54.3 and 68 ms in 8 |
| False alarms lose nothing | Met | 8 pauses at 2f9b5692, before the survivors' wait was shortened |
| Ten quiet minutes change no MED | Met on a quiet host | None at d22c93bd, alone on the machine. 26 changes at 08320be3, beside other tests |
| No cut gives one node all traffic for over 10 ms | Met | At most 1.6 ms in 10 cuts. `RoutedMetricTest.NoCutGivesOneNodeAllTrafficForOver10Ms` |
| DPDK, `crashes.toml` three times: a median of 4 ms and a worst of 20 | **Missed** | [One run of five crashes](dpdk-port.md#more-threads-for-the-switch-gain-nothing): 4.8 and 7.4 ms |
| DPDK, `single-faults.toml` passes | Met | One run at 915d3a5c, with a `slow_threshold_us` of 1,455 |
| DPDK, `carrier.toml`: 100 Gbps and 1M connections a second through a crash | **Missed** | 87 Gbps and 0.56M a second. It would need about 40 vCPUs |
| Real clients pass through DPDK behind BIRD, with the fence | Met | `tests/real_clients/test_dpdk.py`, on af_packet devices and with `lease_ms = 200` |
| `dpdk-testpmd` drives a node | Met | `test_testpmd_drives_jumbo_frames_through_a_node_which_ends_when_its_peer_does` |
| A missed row has its profile, roofline and attempts | Met | [The DPDK port](dpdk-port.md), [the survivors' MED](survivor-med.md) |

## Planned changes

| Target | Verdict | Evidence |
| --- | --- | --- |
| On the ring at the reference load, an upgrade, a rollback and each change lose no packet | Met | One run of the 18 restarts, and one of the reloads, with `filtering = "address_dependent"`. `test_planned_changes_break_no_connection` has both at a small scale |
| The same, with a crash at a random point, breaks no connection | **Not tried** in full | At the reference load, seven crashes at fixed points between the steps broke none. [Crashes at random points](independent-test-of-operations.md) broke none at 3,000 packets a second |
| With real clients behind routers: the upgrade, the rollback, a larger table and the key | Met | `test_clients_behind_routers_survive_planned_changes`, whose crashes are at fixed points. It asserts zero loss only in `.ci/full` |
| The same for reloads of inside prefixes, `filtering` and the block size | **Not tried** | No routed test has them. `tests/real_clients/test_classes.py` reloads classes and a block size on a segment |
| The simulator has mixed releases and those reloads | Met | `UpgradeTest.MixedReleasesRollbacksAndResizesKeepEveryPromise`. The prefix that its reloads add and remove has no traffic |
| It passes 100,000 new seeds | **Missed** | [104,200 ran at 3a25bb05, and two failed](seeds-of-0.5.0.md): a false report, and a port block bound twice after three faults |
| No key of `[nat]` needs a stop or a new group | Met | [Configuration](../docs/configuration.md#when-a-change-takes-effect) |
| The data of all four releases opens whole | Met | `test_directories_open_whole`, after a clean stop and after a crash |
| The last stop takes under 10 s with 20M entries | **Missed** | 11.3 s with 19.4M: 5.5 s to stop 0.4.0, and 5.8 to start. [Later changes](takeover-and-restart.md#the-start-from-040) cut a start with 9.7M from 6.3 to 4.2 s |

## The connection rate

Each row needed three runs, alternated with 2a8fb0b0. [The storm, the crashes and the latency](figures-0.5.0.md) have that. [The largest loads](largest-loads.md) has the profiles, the rooflines and the attempts.

| Target | Verdict | Evidence |
| --- | --- | --- |
| The search holds 2M a second on four workers | **Missed** | 0.49M on a contended host, 1.03M and 1.05M; 0.4.0 held 0.53M and 0.83M. A fixed rate of 1.25M held for 20 s |
| 3M with the best CPU plan | **Not tried** | No search had more workers. Ten carried the storm's 2M for 5 s |
| At most 4 us of CPU for each connection | **Missed** | 10.5 and 9.9 us, against 12.8 with 0.4.0 |
| The storm, ten runs in a row: no refusal, and 10 ms | **Missed** | Five of six runs refused nothing, and one 205,234 packets; 0.4.0 failed all of its three. Outages took 3.7 to 11.8 ms, mostly at thresholds of 5 to 6 ms. They had 10 workers instead of the workload's 16, with which it fails |
| `reconnect-storm.toml`: no refusal, and 20 ms | **Missed** | 61M refusals and 804 ms. It would need about 49 vCPUs |
| `carrier.toml` on the ring passes, in 10 ms | **Missed** | Two runs passed without a refusal, the whole one with 111 Gbps, 1.0M connections a second and 84M entries. Their outages took 12.8 and 21.8 ms |
| At twice the capacity, established packets keep a p99 under 1 ms | **Missed** | 1.1 to 1.5 ms in five runs of `overload-crash.toml` |
| 85% of the capacity is accepted then | **Not tried** in full | Two workers accepted 0.82M and 0.91M of 1.6M a second. Their capacity was not measured. A model accepts 94% |
| Under 80% of the capacity, nothing is refused | **Not tried** in full | Only in the model: `OverloadControl.ATakeoverAtFourFifthsOfTheCapacityRefusesNothing`. Real runs on contended hosts refused below it |
| A restarted node is protected in 3 s | **Missed** | Medians of 5.0 to 6.1 s, against 21 to 23 s with 0.4.0 |
| The same in 15 s with `carrier.toml` | **Not tried** | That workload does not restart its node |
| A corrupted row is found within 60 s, and repaired | Met with ten rows | With `FTNAT_DEFAULT_ROW_CHECK=1`, which keeps the default interval, both cases of `OperationsRowCheck.ACorruptedRowIsFoundAndRepaired` ended after 52 s, on a busy host. No large table was tried |
| The median outage of `crashes.toml` stays under 3 ms | **Missed** | 5.7, 11.5 and 6.6 ms, against 8.7, 4.5 and 4.2 with 0.4.0, on a contended host that disturbed 0.4.0 more. So a regression is not excluded. A quiet host had 3.7 ms at d6ccc8c9 |
| A first packet's median stays under 100 us | Met | 99, 75 and 70 us, against 49 to 51 with 0.4.0 |

## The packet rate

| Target | Verdict | Evidence |
| --- | --- | --- |
| The search holds 40 Mpps on at most 8 cores | **Missed** | One search held 13.8 Mpps on 8.6 cores of a contended host, and 0.4.0 13.3 on 8.1 of a quiet one |
| Twice VPP's rate for each core | **Missed** | 0.7 to 0.9 times, with one worker and 2M connections on a loaded machine |
| Both are reported through memif under one generator | **Not tried** | |
| The reference load on at most 5 cores | **Missed** | 8.4, 7.2 and 7.1, against 20.5 with 0.4.0 |
| 0.1 Mpps on at most 1.5 cores | **Missed** | 2.5, 2.1 and 2.2, against 14.8 |
| A large policy costs at most 10% of the packet rate and 25% of the connection rate | **Not tried** in full | [Single trials at fixed rates](large-policy-cost.md#in-a-running-group) show no cost above their noise. No search has run |
| Find why the rate that holds is far below the trials | Met | [Three causes](rate-that-holds.md) |
| A missed row has its profile, roofline and attempts | Met | [The vector path](vector-path.md), [idle cores](idle-cores.md) |

## Power loss and sites

| Target | Verdict | Evidence |
| --- | --- | --- |
| Service within 15 s of a power loss at the reference load, with no port bound twice | **Missed** for new connections | [The group was protected after 13.8 s](figures-0.5.0.md#the-power-loss), and no port was bound twice. But new connections were refused until 23.1 s |
| 100,000 new seeds with automatic recovery, cuts and stale disks | **Missed** | The same 104,200, of all schedules together. The double binding followed an automatic recovery with one stale and one empty disk |
| No single fault triggers a recovery | Met | `RecoveryChecker` runs in every schedule |
| Sites 20 ms apart: a loss costs established flows 20 ms and new ones 80 | Met | Three medians of five: 16.7 to 17.4 ms, and 74.9 to 76.0 ms until the new primary serves. They ran at `--scale 0.1` |
| A restarted node catches up there in 30 s at the reference load | Met | 8.9 s, in one run |
| A routed fleet carries real clients through a machine's loss, and is protected again | Met | `test_a_spare_machine_protects_each_shard_in_turn`, with `lease_ms = 200` instead of the default |
| 48 machines: a machine's loss costs 50 ms | **Missed** | [The three losses that showed an outage](fleet-in-three-sites.md#48-machines) had a median of 58 ms. The median of all five is 15, since two showed none. The threshold was 24 to 38 ms |
| 48 machines: a site's loss costs under 1 s, and no connection breaks | Met | A median of 60 ms, and 0 of 7.68M broken. The run's verdict failed on `loss` after the sites' returns |
| One host first, then 12 machines, with a plain probe | Met | On one host it had 6 shards at a tenth of the scale, and no delay |

## Pools, classes and forwards

The tests with real clients use a shared segment and `lease_ms = 200`, and each crashes the primary.

| Target | Verdict | Evidence |
| --- | --- | --- |
| coturn reports each class's filtering; a subscriber moves and keeps its connections | Met | `test_each_class_has_its_filtering_and_pool_and_a_moved_subscriber_keeps_its_connection` has all three modes, before and after the crash |
| Forwards by the command, by curl and by PCP admit a real client | Met | `test_forwards_and_a_static_address_admit_clients_through_a_crash`, `test_a_pcp_mapping_admits_clients_through_a_crash_and_a_power_loss`. The PCP client is the test's own |
| `lookup` is right for each kind of pool, also before a reload | Met | The class test, and `test_ports_follow_the_formula_of_their_time_through_a_crash` |
| GRE and ESP pass | Met | `test_gre_and_esp_pass_a_shared_address_through_a_crash_and_a_power_loss`, with raw sockets and no tunnel |
| The simulator and the property tests have the new state | Met | `MappingTest.ConfirmedForwardsAndStaticAddressesSurviveEveryFault`, `MappingProperty.EveryPacketAndAuditRecordFollowsTheMappings`. `BurstProperty` [lacks that state](seeds-of-0.5.0.md#the-property-test-of-forwards-deterministic-pools-gre-esp-and-pcp). The simulator's reloads of classes make only changes that its checkers cannot tell apart |
| `docs/conformance.md` is true | Met, by reading | [The promises](promises-of-0.5.0.md) were compared with the manual and the constants, and [PCP](pcp.md#checks) with its RFC. `tests/conformance` checks the behavior |

All six steps exist: pools and classes, the defaults, forwards with the API, deterministic pools, GRE and ESP, and PCP. These parts are absent:

- A fleet has neither `ftnat mapping` nor deterministic pools.
- PCP ignores a MAP's suggestion, sends no unsolicited ANNOUNCE, and has no options and no IPv6 subscribers. So RFC 6888's REQ-9 is met only in part.
- Only one subscriber of an address can have GRE or ESP with a given remote host.

## Diagnostics and connection records

| Target | Verdict | Evidence |
| --- | --- | --- |
| One command names a deny rule, a quota, a full address and an MTU fault | Met | `test_one_command_names_each_fault` |
| tshark reads the capture | Met | The same test, with both sides and the drop's comment |
| ipfixDump has a record for every connection, through a crash at the reference load | Met | None of the measured period's 4,990,043 was missing, in one run at d6ccc8c9. `test_every_connection_has_a_record_through_crashes` |
| The records cost at most 15% of the highest connection rate | Met, within wide noise | In three pairs of searches, the rate with records was 95%, 90% and 107% of that without. Only the last pair had a quiet host. [Short trials and fixed rates](largest-loads.md#the-highest-connection-rate), which are not this figure, gave costs of up to 30% |
| Each command answers within a second at the reference load | Met | One run: 0.02 to 0.46 s, and 0.99 s for `counters`, which took 1.5 s on a busy host |

All five steps exist. These parts are absent or unmeasured:

- There is no record of a connection's end, which was optional.
- Inbound drops such as `hold_timeout`, and expired fragments, [have no subscriber](diagnostics.md#limits).
- A capture has not run at the reference load, and its cost when off was not measured by itself. `ObserverTest.AFullRingLosesCopiesAndKeepsTheOthersWhole` covers one that falls behind.
- A search of the records takes about 1 s for each day, so a long one exceeds the second.

## NAT64

| Target | Verdict | Evidence |
| --- | --- | --- |
| An IPv6 client behind unbound and an IPv4 one behind tayga keep their downloads through a crash | Met | `test_ipv6_clients_keep_their_downloads_through_a_crash`, with BIRD, FRR and DPDK |
| The headers agree with tayga's, or the RFC is cited | Met | `TaygaTest.*`, and [five differences](nat64-packets.md#against-tayga-092) |
| `kenmare-failover.toml` passes with half of the subscribers on IPv6 | Met | One run at d6ccc8c9 checked 351M packets |
| The simulator has IPv6 subscribers that change their addresses | Met | `SimulationTest.KeepsEveryPromiseWithIpv6Subscribers` |
| The parser is fuzzed | Met | `ipv6_packet_fuzzer` found two faults, and then passed 702,616 inputs |
| An IPv4 packet costs at most 2% more instructions | Met | 270 against 269 |
| NAT64 holds 70% of IPv4's packet rate | **Missed** | One search held 8.5 Mpps, which is 62% of a disturbed search with IPv4. One thread has about 50%. [Five attempts](nat64.md#what-failed) gained nothing |

## The release

| Target | Verdict | Evidence |
| --- | --- | --- |
| A README of about 700 words; the other known issues and the limits on their own pages | Met | About 740 words. Its routed figures are of earlier commits |
| The manual is ordered by task, with 18,000 words outside the internals | **Missed** | [About 20,300](manual-of-0.5.0.md#length) without the performance page. The order is done |
| Seven procedures, each tried | Met | [The trials](manual-of-0.5.0.md#the-procedures). The sizing's disk figures were not tried |
| The packaged manual has no dead link | Met | `test_links_lead_to_packaged_files` |
| The journal has an index and `bugs/`; the changelog has the gains and the steps | Met | [The index](README.md), [the changelog](../CHANGELOG.md) |
| The unit has `Type=notify`, `ExecReload` and an order after the daemon | Met | `packaging/ftnat@.service`. `scripts/test-vm` passed 7 of 7, outside CI |
| A design review of what is new, with its worst findings fixed and duplicates removed | **Not tried** in full | [The review](design-review-of-0.5.0.md) fixed seven findings. It did not read DPDK, the vector stages, the path meter or the fleet |
| Three new workloads, with the worst gap fixed | **Not tried** in full | Two passed at full scale. `ipv6-carrier` gave no verdict there, and its disk waits are open |
| An independent test after the last change to `src/` | Met | [The promise test](promise-test-of-0.5.0.md) of 3a25bb05 found no violation in 400 faults. Its load was light, and it did not judge the traffic counters |
| `.ci/full` on the final code | **Missed** | It takes about two hours, so [its parts ran separately](full-check-of-0.5.0.md). `load-dependency-hot`, `clients` and `link-faults` fail. Six parts of the fault suite did not run, and four routed tests had no result |
| 100,000 new seeds on the final code | Met, with each failure listed | [104,200 ran at 3a25bb05, and two failed](seeds-of-0.5.0.md): a false report, and a port block bound twice after three faults |
| The reproductions on the final code, with each failure listed | Met | [159 of 174](reproductions-of-0.5.0.md) at 3a25bb05 |
| The README's commands pass in a fresh clone, and the package runs a failover outside it | Met on an idle host | [The demo passed, and so did `scripts/test` within CI](manual-of-0.5.0.md#a-fresh-clone-and-the-package). The packaged failover failed at a load of 322, and passed twice on the idle host |
| `docs/performance.md` has each target once, with every run, alternated with 2a8fb0b0 | **Missed** in part | Each target stands once. The storm, the crashes and the CPU time have three alternated runs, and the searches one to three. The other rows are runs of earlier commits, or were not alternated |
| The changelog names each release's commit | Met | For 0.1.0 to 0.4.0. The entry of 0.5.0 cannot name the commit that contains it |

## Failures that passed later without a fix

### Not explained

| Failure | Circumstances |
| --- | --- |
| `tests/system/measure_connection_records.py` at a small scale | One of six runs lost 64 packets outside its outage |
| `evening-peak.toml` at `--scale 0.02` | It dropped 2,049 packets as `overload` on two busy CPUs, and passed at full scale on a quiet machine. [Not traced](design-review-of-0.5.0.md#the-workloads) |
| `crashes.toml --port dpdk` at 2f9b5692 | It refused 3,686 first packets, with a median of 10.5 ms. [What ended that is unknown](dpdk-port.md#more-threads-for-the-switch-gain-nothing) |
| Three runs of `crashes.toml` with 500,000 subscribers | They failed `loss`, and [their reports were not kept](takeover-and-restart.md#the-outage-which-is-still-missed). The port quota may be the cause. Only the full workload passed later |
| The storm with nine workers | The generator was 332 ms late, and 0.22M packets were refused. Ten workers passed |
| One test of `.ci/full`'s part `clients` at 08320be3 | An election undid a switchover, beside ten other groups. It passes in `.ci/run` |
| One of six storms on ten workers | It refused 205,234 packets on a quiet host |
| `test_clients_behind_routers_survive_planned_changes` with `FTNAT_QUIET_HOST=1` | It lost 117 of 86,256 datagrams once, on a busy host |
| One catch-up at the reference load | It took 20.6 s, against 5.5 to 9.9 s for the others |
| Three of 40 routed crashes with FRR | They took 101, 188 and 512 ms, against 62 |
| Simulator seed 210110, with a forced lossy link | [Traffic returned to the faulty node](lossy-primary-delays-a-replica.md). 8,100 later faults did not repeat it. It is a known issue |
| An uncertain listing had one release that the collector lacked | [Seen once](independent-test-of-forwards-and-records.md#finds), before the export's reply was repaired |

### A presumed cause, which was not confirmed

| Failure | Presumed cause | Since then |
| --- | --- | --- |
| `test_overload_refuses_new_connections_first_and_costs_no_node_its_state` counted 8,279 losses instead of 10,000 | A stall ended the outage early | That bound applies only in `.ci/full` |
| `System.operations_under_load` | The bench ended before the operations | A second period follows |
| A traceroute probe of `test_clients_survive_two_crashes`, before the NAT | None. The kernel's ICMP limit was ruled out | The probe is repeated |
| A recovery test's audit backfill took over 120 s under ASan | Its peers missed the flush timeout | The timeout is 400 s |
| `test_a_node_announces_routes_only_while_it_can_forward` | [A dump that races with a deletion](bugs/deleted-route-stays.md) | The node reads the table again |
| Three simulator seeds that reported P1 | [The checker missed a version of a row](open-results-of-0.5.0.md#seed-21778-is-a-false-report-of-p1), as it did for seed 21778 | They pass, but their schedules may have changed |
| Two simulated stops took over 1 s | [A cold replay and a fetch](open-results-of-0.5.0.md#stops-of-over-a-second) | The check omits those waits |
| Two routed link faults took 1,714 and 1,788 ms, and 38 repetitions at most 560 | [A late BGP update](one-way-to-judge-a-path.md#what-failed) behind the probes' queue | The probes yield |
| Tunnel cases of `measure_link_faults.py`, and six fleets at once | Saturated CPUs | They passed two at a time |
| The README's failover failed `counters`, and the packaged one `loss` | [Loads of 113 and 322](manual-of-0.5.0.md#a-fresh-clone-and-the-package) | The packaged one passed twice on the idle host |
| `ipv6-carrier.toml` timed out twice | The bench's check of removed subscribers' counters | The bench is fixed, but the workload has not passed at full scale |
| The storm dropped 342,000 packets that waited for the disk | [The guest's first use of its memory](largest-loads.md#the-cause-replicas-on-the-primarys-cpus) | Runs touch the memory first |
| Two searches for the connection rate held no rate | The host withheld 65 and 148 s of CPU time | Searches on quieter hosts held one |
| `fetch_never_ends_on_slow_link` was not protected after 60 s | The host's load: 2a8fb0b0 failed under it too | Three other runs took 27 to 35 s |

### Explained

| Failure | Cause |
| --- | --- |
| `SavedLimitsGiveWayToNewerOnesFromTheOtherPeer` | The test took an old saved size for the new one. A forced order reproduces it |
| `TheFetchingNodeLoadsItsDiskAndWins` under TSan | The test did not wait for a restarted node |
| The class test's STUN request; `Operations.ListingReloadAndScrapeLoseNoPacket` under TSan | They required single datagrams to pass in real time, at loads of 180 and 115 |
| `PathReportTest.ACommonFaultOfOneSideHidesNoFaultOfTheOther` | The simulated log filled during a cold replay, in 6 of 600 seeds |
| `raise_with_majority` | Only 3 of 300 seeds expose that mutant, so its time depends on the commit |
| `test_a_restart_waits_for_a_running_move` | A replica missed its gateway's answers, so the command refused a degraded shard |
| Three tests of `OperationsLargePolicy` under ASan | A reload took over 120 s at a load of 220 |
| `XdpPortTest.AReplayedHeartbeatDoesNotKeepADeadNodesAddress`, in 19 of 65 runs | [The survivor gave up its claim for 100 ms](one-way-to-judge-a-path.md#a-gateway-that-yields-to-a-dead-one). It now keeps it |
| Seed 2 of `BurstProperty` | [Random hash keys](bugs/burst-property-nondeterminism.md), and an order of segments that is now fixed |
| Simulator seed 21778, and two that reported P3 | The checker compared the rows once for each step |
| Simulator seeds 10705 and 30990 | [A primary with lossy links](lossy-primary-delays-a-replica.md), which is now replaced sooner |
| The promise check with `wait_for_disk` | The checker counted a recovery's stopped clock as idle time |
| `crashed_nodes_kernel_forwards`, `routed_fence_opens_late`, `routed_many_pool_prefixes`, `routed_partial_routes_black_hole` | Their harness removes a directory that the nodes still write |
| `withdrawn_candidacies_cause_recovery` | Its pause lasted too long on a busy host, so its harness gave up |

[The flaky tests](flaky-tests-of-0.5.0.md) has the first seven in detail, and the tests that failed only under injected stalls. [The reproductions](reproductions-of-0.5.0.md) has the last two.
[Three failures from before this release](bugs/k49-repeated-tests.md#not-explained) remain unexplained, and have not recurred.
