# The bugs of 0.5.0, and their states

A model compiled this from the journal, the tests' sources and the history. **It ran nothing for that.** A search of the sources found every test that is named here, but whether it passes, or failed before its fix, is
the claim of the linked page. `.ci/run` runs each test that is not marked. A test with `ExpectedFailure` in its name, and any test of an open bug, shows the bug.

Rank 1 is lost data, a wrong answer or a security hole, rank 2 a crash, a hang or an outage beyond a promise, and rank 3 a lesser broken promise. The ranks are those of the list with which the work on 0.5.1 began,
also in its section 7. `AREA/NAME` is the script `open-AREA/NAME`, which is not in the repository. K, R, D and L are that list's numbers, and unrelated to the `kNN` of older pages. Names of one bug share a row, and count once.

| State | Meaning |
| --- | --- |
| Fixed from level 1 | All or a part of the bug remains until `upgrade finalize` |
| Partly fixed | The last column has the rest |
| Open, attempted | The journal shows a fix that was built or measured after 0.5.0, and failed |
| Open, not attempted | At most options on paper, or an attempt from before 0.5.0 |

## Totals

The listed bugs:

| Rank | Fixed | Fixed from level 1 | Partly fixed | Open, attempted | Open, not attempted | Unknown | All |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 30 | 4 | 5 | 0 | 0 | 0 | 39 |
| 2 | 41 | 1 | 13 | 1 | 3 | 1 | 60 |
| 3 | 48 | 2 | 14 | 0 | 12 | 0 | 76 |
| All | 119 | 7 | 32 | 1 | 15 | 1 | 175 |

[The finds of the independent tests](#the-finds-of-the-independent-tests):

| Rank | Fixed | Fixed from level 1 | Partly fixed | Open, not attempted | All |
| --- | --- | --- | --- | --- | --- |
| 1 | 23 | 0 | 4 | 3 | 30 |
| 2 | 35 | 1 | 5 | 8 | 49 |
| 3 | 20 | 0 | 4 | 3 | 27 |
| None | 0 | 0 | 0 | 1 | 1 |
| All | 78 | 1 | 13 | 15 | 107 |

No whole case was shown to be a limit; [parts of some](limits-of-0.5.1.md) were. The list itself excluded K7 and K13 as limits, K6 and K38 as speed ([the figures](figures-0.5.1.md)), and the rest of K46 as features.

## 1. Recoveries and ports

| Case | Rank | State | Test | What remains, or a condition |
| --- | --- | --- | --- | --- |
| [`recovery/k1_replaced_machine_loses_committed_flows`, K1](bugs/replaced-machine-loses-committed-flows.md) | 1 | Partly fixed | `ReplacedMachineTest`, `ReplacedMachineLimitTest.ExpectedFailure*` | It passes for intact after a reboot of a peer whose disk recorded nothing. [No evidence is left](stale-disks.md) then |
| [`recovery/k2_truncated_log_binds_port_twice`, K2](bugs/truncated-log-binds-port-twice.md) | 1 | Fixed | `RecoveryRuleTest.ARecoveryFromTwoDisksAssumesUnknownPortsAfterAReboot` | |
| [`recovery/k3_full_address_binds_port_twice`, K3](bugs/full-address-binds-port-twice.md) | 1 | Fixed from level 1 | `PowerLossWithTcp.GivesNoLostConnectionsPortAwayOnAFullAddress`, `PowerLoss.LevelZeroGivesTcpPortsAwayOnAFullAddress` | |
| [`recovery/neighbor_ends_deterministic_quarantine`](bugs/neighbor-ends-deterministic-quarantine.md) | 1 | Fixed | `QuarantineAtLevel.AFullAssignedBlockEndsNoQuarantineOfItsNeighbors` | |
| [`recovery/deterministic_pool_binds_port_twice`](bugs/deterministic-pool-binds-port-twice.md) | 1 | Fixed | `UnknownPorts.AnAssignedBlockUnderTwoFifthsFullBindsNoneOfThemAgain` | Up to a fill of 40%; beyond that it is K4 |
| [`record/power_loss_gives_live_gre_host_to_another_subscriber`](bugs/power-loss-gives-live-gre-host-to-another-subscriber.md) | 1 | Fixed | `Portless.ARecoveryKeepsTheRemoteHostOfAnEndedConnectionToo` | |
| [K4](bugs/k08-lone-survivor-binds-twice.md) | 1 | Partly fixed | `UnknownPorts.ExpectedFailure*` | The status reports it, and deterministic pools and forwards avoid the likely ports. Ports are still bound twice from a fill of 30%. The failed prototype predates 0.5.0 |
| [`recovery/recovery_fills_nat64_table`](bugs/recovery-fills-nat64-table.md) | 2 | Fixed from level 1 | `PortQuarantine.IdleIpv6SubscribersGiveWayToNewOnes`, `PortQuarantine.ExpectedFailureAtLevelZeroIdle*`, `PortQuarantine.ExpectedFailureAtLevelZeroIdleIpv6*` | |
| [D2's refusals after a power loss](bugs/sizing-page-is-too-small.md) | 2 | Unknown | None | The quarantine changed and the manual's pool grew, but that run was not repeated |
| ["Quarantines add up"](bugs/small-blocks-refuse-tcp-after-a-recovery.md) | 3 | Partly fixed | `QuarantineAtLevel.RepeatedRecoveriesLeaveMostPortsOfAnIdleBlock` | Reserved sets shrink. The rest is a limit |
| [`recovery/k5_power_loss_after_election_needs_operator`, K5](bugs/power-loss-after-election-needs-operator.md) | 2 | Fixed | `RecoveryRuleTest.AnEpochThatNoDiskHasSyncedNeedsNoOperator` | |
| [`fleet/power_loss_at_end_of_move_blocks_recovery`](bugs/power-loss-at-end-of-move-blocks-recovery.md) | 2 | Fixed | `FleetAgentTest.AMemberThatStartsFromTheStoredPlacementOfAnEndedMoveStopsBeingASuccessor` | |
| [R8](bugs/start-exceeds-its-memory-check.md) | 3 | Fixed | `LoadMemory.AFailedAllocationIsNoDamage`, `UnitReaderTest.ALoadHoldsOnlyAPieceOfALogFile` | |
| [R10](bugs/failed-allocation-counts-as-damage.md) | 3 | Fixed | None | By reading: no input is known |
| [K8](bugs/copied-row-outvotes-right-one.md) | 1 | Partly fixed | `IncrementRowTest`, `UncheckedCountTest.ExpectedFailure*` | The vote is fixed. Totals and exact reference counts of IPv6 hosts are not checked, and no fix of that was tried |
| [K9](bugs/crash-loses-challenge-ack.md) | 1 | Partly fixed | `LostChallengeAckTest`, `CrashLoopTest.ExpectedFailure*`, `StaleRowTest.ExpectedFailure*` | While room is short: level 0, repeated failures, and an ACK that a stalled node drops. See also the late finds below |
| [K10](bugs/pinned-connection-ends.md) | 3 | Open, not attempted | `StaleRowTest.ATakeoverBeforeTheReportLetsAnEarlierSegmentUndoTheReset` | The row has no room |
| [K11](bugs/k12-closed-connections-stay-established.md) | 3 | Open, not attempted | `TcpRow.AReanchoringCanHideAFin` | The row has no room |
| [K12](bugs/late-request-starts-idle-time-late.md) | 3 | Fixed | `LateRequest.ARequestThatWasDelayedOnItsWayOpensNoConnection` | Bounded by 750 ms |
| [`fleet/removed_shard_ports_skip_quarantine`, K15](bugs/removed-shard-ports-skip-quarantine.md) | 3 | Fixed | `FleetAgentTest.ARemovedShardsAddressesRestForTheQuarantineAlsoUnderANewController` | |
| [K16](bugs/restart-forgets-previous-groups-blocks.md) | 3 | Partly fixed | `BlockHandover.ANewGroupGivesAnInheritedBlockOnlyToItsHolder`, `OperationsPreviousGroup.ExpectedFailure*` | A node with an empty disk, and `recovery_ends_previous_groups_quarantine` below |
| [K17](bugs/k37-successive-ports.md) | 3 | Open, not attempted | `PortBlocks.GiveSuccessiveMappingsPortsOfOneGroup` | It needs a new format version |

## 2. Verdicts

| Case | Rank | State | Test | What remains, or a condition |
| --- | --- | --- | --- | --- |
| [`features/hairpin_opened_early_escapes_deny_rule`](bugs/hairpin-opened-early-escapes-deny-rule.md) | 1 | Fixed | `Admission.AHairpinThatPrecedesItsForwardIsJudgedWithItsReceiver` | |
| [`features/ping_lets_gre_escape_isolation_rule`](bugs/ping-lets-gre-escape-isolation-rule.md) | 1 | Fixed | `Admission.APingWithIdentifierZeroLetsNoGreOrEspPassAnIsolationRule` | |
| [`record/ended_connection_keeps_old_filtering`](bugs/ended-connection-keeps-old-filtering.md) | 1 | Fixed from level 1 | `Admission.AnEndedRowOpensAgainAtOnceWithThePresentFiltering`, `Admission.ExpectedFailureAtLevelZeroAnExpiredRowKeepsItsFiltering` | The script's own case is fixed at level 0 too |
| [`upgrade/filtering_reload_reopens_full_cone`](bugs/filtering-reload-reopens-full-cone.md) | 1 | Fixed from level 1 | `Admission.AFullConeThatAStrictModeHasClosedStaysClosed`, `Admission.ExpectedFailureAtFormatLevelZeroAClosedFullConeOpensAgain` | |
| [`features/active_ipv6_host_escapes_class_rule`](bugs/active-ipv6-host-escapes-class-rule.md) | 1 | Fixed | `Admission.AHostOfAnOldSubscriberOpensConnectionsUnderItsOwnClass` | |
| [`record/ended_connections_reopen_beyond_quota`](bugs/ended-connections-reopen-beyond-quota.md) | 1 | Fixed | `Admission.EndedConnectionsOpenAgainOnlyWithinTheQuotas` | |
| [`features/busy_endpoint_cannot_get_forward`, R2](bugs/busy-endpoint-cannot-get-forward.md) | 2 | Fixed | `Admission.AnEndpointThatGetsAForwardOpensNoConnectionOnItsOldMapping` | |
| [`features/gre_fails_reload_after_it_ended_connections`, R9](bugs/gre-fails-reload-after-it-ended-connections.md) | 3 | Fixed | `Admission.GreDoesNotTakeAnAddressThatIsBecomingStatic` | |
| [K14](bugs/refusals-start-below-low-limit.md) | 3 | Fixed | `SlotAllocatorTest.ALowLimitIsExactInALargeTable` | |
| [K48](bugs/refused-segment-gets-no-reset.md) | 1 | Fixed | `BurstProperty` | The seven seeds cannot be rerun, since their patch is lost. [Each differing seed of a new one](one-admission.md) is explained. No IPv6 hosts |
| [`record/end_hits_another_ipv6_subscriber`](bugs/end-hits-another-ipv6-subscriber.md) | 1 | Fixed | `OperatorTaskTest.ATerminationSparesTheNextHostOfItsSlot` | |
| [`limits/late_counts_bill_another_subscriber`](bugs/late-counts-bill-another-subscriber.md) | 1 | Fixed from level 1 | `LateRequest.ACountDoesNotReachTheNextSubscriberOfItsSlot`, `LateCountAfterLevel0Snapshot.ExpectedFailure*` | At level 0 it remains only after the load of a snapshot |
| [K29](bugs/counters-differ-between-nodes.md) | 3 | Partly fixed | `OperationsLinkStall.AReplicasLateDispatcherGivesNoReadingBelowThePrimarys`, `counts_lost` (not in CI), `WorkerTest.AnExpiredFrameIsNotCounted` | Readings no longer fall. No fix was tried for a cut-off node's counts or for expired frames |
| [`specs/esp_connection_loses_address_pairing`](bugs/esp-connection-loses-address-pairing.md) | 2 | Fixed | `Portless.ALiveConnectionKeepsItsSubscriberPaired` | |
| [`features/esp_leaves_from_other_address_than_ike`](bugs/esp-leaves-from-other-address-than-ike.md) | 3 | Fixed | `Portless.TheyFollowAStaticMappingRatherThanAnUnusedBlock` | |
| [`upgrade/empty_nat64_prefixes_break_connections`](bugs/empty-nat64-prefixes-break-connections.md) | 2 | Fixed | `OperationsReloadCheck.ReloadRefusesToEmptyTheNat64PrefixesButRemovesTheTable` | That reload is refused |
| [`upgrade/reload_drops_later_fragments`](bugs/reload-drops-later-fragments.md) | 3 | Partly fixed | `Reload.FragmentsFollowAConnectionWhoseAddressesAreNoLongerAdmitted`, `Reload.ExpectedFailureAReorderedFragmentIsDropped*`, `Reload.ExpectedFailureAReorderedFragment*` | A reordered fragment of a translated connection whose remote address has become an inside one |
| [`specs/nat64_accepts_wrong_ip_checksum`](bugs/nat64-accepts-wrong-ip-checksum.md) | 3 | Fixed | `Nat64.AWrongIpv4HeaderChecksumIsNotRepairedByTheTranslation` | |
| [`specs/hairpin_to_ipv6_repeats_identification`](bugs/hairpin-to-ipv6-repeats-identification.md) | 3 | Fixed | `Nat64.HairpinsThatAreFragmentedTowardAHostGetDifferentIdentifications` | |
| [`specs/nat64_has_unlisted_deviations`](bugs/nat64-has-unlisted-deviations.md) | 3 | Fixed | `Nat64.AnErrorHasNoPrivateSourceUnderTheWellKnownPrefix` | |
| [`specs/pcp_port_resets_reused_tuple`](bugs/pcp-port-resets-reused-tuple.md) | 3 | Fixed | `Pcp.ASynToAMappedPortProlongsAClosedConnectionForItsAnswer` | |
| [`specs/pcp_peer_renewal_does_not_refresh`](bugs/pcp-peer-renewal-does-not-refresh.md) | 3 | Fixed | `Pcp.PeerRefreshesATcpConnectionBeforeItsHandshake` | |
| [K46, PEER's nonce](bugs/pcp-peer-ignores-its-nonce.md) | 3 | Fixed from level 1 | `Pcp.APeerWithAnotherNonceIsNotAuthorizedUntilTheConnectionEnds`, `Pcp.ExpectedFailureAtLevelZeroAPeer*`, `Pcp.ExpectedFailureAtLevelZero*` | 16 bits of it |
| [A GRE or ESP remote host has no quarantine](bugs/remote-host-passes-without-a-quarantine.md) | 3 | Fixed from level 1 | `Portless.OneSubscriberOfAnAddressHasARemoteHostAtATime`, `Portless.ExpectedFailureAtLevelZero*` | At level 0 it remains only if the subscriber moves |
| [The seven other "perhaps intended"](bugs/perhaps-intended-deviations.md) | 3 | Open, not attempted | `Pcp.ExpectedFailureAConnectionThatAPeerOpens*`, `Portless.ExpectedFailureARemoteHostInUse*`, `Portless.ExpectedFailureAnIcmpErrorThatQuotes*`, `Portless.ExpectedFailureARemoteHostInUse*`, `Portless.ExpectedFailureAnIcmpError*`, `Pcp.ExpectedFailureAConnectionThatAPeerOpens*` | Three are known issues. The other four are in the manual |

## 3. At the limits

| Case | Rank | State | Test | What remains, or a condition |
| --- | --- | --- | --- | --- |
| [`limits/host_on_its_own_connections_is_never_shed`](bugs/host-on-its-own-connections-is-never-shed.md) | 2 | Fixed | `FullConeLoadShedding.AHostFloodsTheConnectionsThatItHasOpened` | On a busy host its script failed once (17%) and passed once |
| [`limits/router_icmp_errors_are_never_shed`](bugs/router-icmp-errors-are-never-shed.md) | 2 | Fixed | `LoadShedding.IcmpErrorsOfAnInsideRouterFillTheHoldQueue` | |
| [`limits/held_ipv6_flow_is_never_shed`, R7](bugs/held-ipv6-flow-is-never-shed.md) | 2 | Fixed | `Ipv6LoadShedding.SteadyPacketsBehindAFewFragmentedOnesFillTheHoldQueue` | |
| [`limits/overload_drops_established_esp`](bugs/overload-drops-established-esp.md) | 2 | Fixed | `TunnelLoadShedding` | |
| [`limits/output_commit_all_sheds_no_heavy_flow`](bugs/output-commit-all-sheds-no-heavy-flow.md) | 2 | Fixed | `CountedLoadShedding` | |
| [The lead on barrier waits](bugs/scan-takes-all-barrier-waits.md) | 2 | Fixed | `LoadShedding.AScanLeavesBarrierWaitsForTheOthers` | |
| [The lead on buffers](bugs/fragments-take-the-buffers-of-pcp-responses.md) | 2 | Fixed | `LateRequest.APcpResponseWaitsForABuffer` | |
| [`features/pcp_requests_undo_each_other`, R1](bugs/pcp-requests-undo-each-other.md) | 2 | Fixed | `LateRequest.PcpRequestsForOnePortAreAnsweredAfterOneSync` | |
| [K37](bugs/new-ipv6-subscriber-waits-for-disks.md) | 3 | Open, not attempted | `SpareBlocks.ExpectedFailureANewIpv6SubscriberWaitsForTheDisks` | |
| [`record/many_mappings_make_changes_depose_primary`](bugs/many-mappings-make-changes-depose-primary.md) | 2 | Fixed | `OperatorTaskTest.TheLinkTaskLeavesTheInstallationOfAPolicyToTheOperatorTask` | |
| [`limits/raising_nat64_limit_pauses_all_nodes`](bugs/raising-nat64-limit-pauses-all-nodes.md) | 3 | Partly fixed | `OperatorTaskTest.LargerHostIndexesAreCompleteBeforeTheWorkersPause`, `OperatorTaskTest.ExpectedFailureAReplicaBuildsALargerHostIndexInOneReplayStep` | A replica's replay is delayed |
| [`limits/large_nat64_table_frees_hosts_late`](bugs/large-nat64-table-frees-hosts-late.md) | 3 | Partly fixed | `BackgroundPass.FreesAHostOfALargeTableWithinTwoSeconds`, `BackgroundPass.ExpectedFailureManyUsedSlots*`, `BackgroundPass.ExpectedFailure*` | Over 4M used slots still take longer than 2 s |
| [`upgrade/forward_changes_stall_draining`](bugs/forward-changes-stall-draining.md) | 3 | Fixed | `BackgroundPass.ReachesTheLastSubscriberWhileEveryMillisecondHasAReload` | |
| [K22](bugs/removal-delays-later-commands.md) | 3 | Partly fixed | `OperatorTaskTest.ConsecutiveRemovalsShareOneWaitForTheirRows`, `OperatorTaskTest.ExpectedFailureAnAddedForward*` | An addition or a reload still waits |
| [K23](bugs/removed-subscribers-are-never-freed.md) | 3 | Open, not attempted | `RetiredSubscribers.ExpectedFailure*` | |
| [R11](bugs/failed-allocation-counts-as-damage.md) | 3 | Fixed | None | By reading: no schedule is known |
| [`recovery/snapshot_stalls_log_on_cached_disk`, and the demo](bugs/snapshot-stalls-log-on-cached-disk.md) | 2 | Fixed | `DiskWriterTest.ASnapshotIsSyncedWhileItIsWritten` | The demo's cause is inferred |
| [K30](bugs/k30-all-disks-fail.md) | 2 | Partly fixed | `DiskErrorTest.TheLogResumesPromptlyAndWithoutASnapshot` | One run: 1,421 ms for a fault of 1,200. The bench still fails it, and the suite was not repeated at full size |
| [K33](bugs/k33-refusals-below-capacity.md) | 2 | Partly fixed | None | One case of four was reproduced and is probably fixed. The other three were not run |
| [The return at the carrier load](bugs/long-fetch-wrote-the-state-twice.md) | 2 | Partly fixed | `FetchToDiskTest`, `workloads/carrier.toml` (not in CI) | 21 s to over 30 s instead of 102, with up to 2.3M refusals |
| [K34](bugs/site-return-fetches-at-once.md) | 2 | Fixed | `BusyMachineTest`, `TransferBudgetTest` | Its likely cause. The run on 48 machines was not repeated |
| [`fullsize/subscribers_at_quota_wait_for_disks`](bugs/subscribers-at-quota-wait-for-disks.md) | 3 | Partly fixed | `ImplicitReservations.ExpectedFailure*`, `subscribers_at_quota_wait_for_disks` (not in CI) | Fewer waits from level 1. The script still fails. A full fix was undone |
| [K31](bugs/cold-targets-full-log-ends-switchover.md) | 2 | Partly fixed | `SuccessorTest.ASwitchoverContinuesIfTheLog*`, `scripts/fault-suite` (not in CI) | The full log is fixed. The refusals with a throttled primary and the switchover of 1,132 ms had no new attempt |
| [K32](bugs/storm-refusals.md) | 2 | Partly fixed | `ReplayBackpressureTest`, `workloads/connection-storm.toml` (not in CI) | Three of ten seeds still refuse |
| [K35](bugs/k134-crash-during-move.md) | 2 | Open, not attempted | `fleet_rollback_waits_for_fetch` (not in CI) | That page's failed attempt predates 0.5.0. The fourth, non-voting node was not tried |
| [K36](bugs/stalled-winners-cause-further-elections.md) | 2 | Fixed | `StalledWinnersTest` | In the simulator. The control that showed it was changed |
| [K41](lossy-primary-delays-a-replica.md) | 3 | Open, not attempted | `MemberTest.ExpectedFailureUnevenLoss*` | |

## 4. Lookups, records and commands

| Case | Rank | State | Test | What remains, or a condition |
| --- | --- | --- | --- | --- |
| [`audit/gap_keeps_removed_range_in_force`](bugs/gap-keeps-removed-range-in-force.md) | 1 | Fixed | `AuditCertainty.NoDamagedMissingOrSkewedFileGivesACertainWrongAnswer` | |
| [`audit/remote_lookup_ignores_wrong_clock`](bugs/remote-lookup-ignores-wrong-clock.md) | 1 | Fixed | `ConnectionRecords.NoDamagedMissingOrSkewedFileGivesACertainWrongAnswer` | For files that this release writes |
| [`audit/esp_lookup_with_port_names_wrong_subscriber`](bugs/esp-lookup-with-port-names-wrong-subscriber.md) | 1 | Fixed | `AuditCertainty.AProtocolWithoutPortsIsRefusedWithOne` | |
| [`audit/wrong_clock_makes_export_send_lost_holdings`](bugs/wrong-clock-makes-export-send-lost-holdings.md) | 1 | Fixed | `LogWriterTest.ABranchIdIncreasesAlthoughTheClockIsBehind` | |
| [`audit/remote_lookup_omits_ipv6_subscriber`](bugs/remote-lookup-omits-ipv6-subscriber.md) | 1 | Fixed | `ConnectionRecords.AnIpv6AddressSelectsItsWholeSubscriber` | |
| [K27](bugs/wrong-clock-causes-false-audit-gap.md) | 2 | Fixed | `AuditCertainty.AnInexactSpanThatOutlastsItsPredecessorIsNoGap` | |
| [A certain "none" for an unlogged class](bugs/remote-lookup-is-certain-for-unlogged-class.md) | 2 | Fixed | `ConnectionRecords.AnAnswerIsCertainOnlyForSubscribersThatWereLogged` | For files that this release writes |
| [`audit/damaged_file_loses_exported_connections`](bugs/damaged-file-loses-exported-connections.md) | 1 | Fixed | `ConnectionRecords.AReplicaExportsWhatThePrimaryCannotRead` | |
| [`audit/unreadable_open_file_stops_connection_records`, R6](bugs/unreadable-open-file-stops-connection-records.md) | 1 | Fixed | `ConnectionRecords.AnUnreadableOpenFileStopsNoLaterRecord` | |
| [`audit/unreadable_file_stops_connection_export`, K24](bugs/damaged-file-loses-exported-connections.md) | 2 | Fixed | `ConnectionRecords.AReplicaExportsWhatThePrimaryCannotRead` | |
| [`recovery/crash_after_recovery_detaches_audit_trail`](bugs/crash-after-recovery-detaches-audit-trail.md) | 2 | Fixed | `AuditCursor.ASnapshotAtARecoverysOriginNamesTheParentBranch` | A trail that 0.5.0 has detached stays so |
| [A briefly full disk deletes all records](bugs/briefly-full-disk-deletes-connection-records.md) | 2 | Fixed | `ConnectionRecords.OtherFilesTakeTheRecordsSpaceOnlyGraduallyAndIfThatRestoresATenth` | |
| [D7](bugs/replaced-machines-lose-connection-records.md) | 2 | Fixed | `OperationsReports.ConnectionRecordsOutlastTheReplacementOfEveryMachine` | Not from nodes of 0.5.0 |
| [`audit/group_stop_leaves_connection_records_on_one_node`](bugs/group-stop-leaves-connection-records-on-one-node.md) | 3 | Fixed | `EventRecorder.ASnapshotCarriesTheConnectionRecordsThatAStopLeftUncommitted` | |
| [`audit/last_connection_file_is_never_finished`](bugs/last-connection-file-is-never-finished.md) | 3 | Fixed | `ConnectionRecords.TheLastFileIsFinishedOnceNoClassIsLogged` | Only an adapted script passes |
| [`operator/early_record_removal_raises_no_alert`](bugs/briefly-full-disk-deletes-connection-records.md) | 3 | Fixed | `AlertRules.EachLossOfConnectionRecordsFires` | |
| [`specs/nat64_limits_export_no_event`](bugs/nat64-limits-export-no-event.md) | 3 | Fixed | `Nat64.ItsOwnLimitsHaveRateLimitedEvents` | |
| [K25](bugs/k6-single-copies-of-audit-records.md) | 3 | Open, not attempted | `AuditLimits.ExpectedFailureACrashLosesTheRecordsThatExceedTheReserve` | |
| [K26](bugs/export-has-unmarked-wrong-times.md) | 3 | Partly fixed | `ExportClock`, `recovery_omits_exported_releases` (not in CI), `ForeignArchive.ExpectedFailure*`, `ExportBacklog.ExpectedFailure*` | Wrong times are marked, and two cases are [limits](limits-of-0.5.1.md). No fix was tried for the three with expected failures |
| [`audit/api_connections_abort_node`, K20](bugs/api-connections-abort-node.md) | 1 | Fixed | `OperationsApi.AClientWithoutACertificateTakesNoThread` | The refusal of a client that gets no thread has no test |
| [`audit/api_body_blocks_stop`](bugs/api-body-blocks-stop.md) | 2 | Fixed | `OperationsApi.RefusesInvalidRequestsWithTheirCause` | |
| [`audit/abandoned_lookup_blocks_node`, K19](bugs/abandoned-lookup-blocks-node.md) | 2 | Fixed | `SearchSlot.AnAbandonedSearchStopsAndFreesTheSlot` | |
| [`audit/mapping_removal_delays_stop`, K18](bugs/mapping-removal-delays-stop.md) | 2 | Fixed | `OperationsMappings.ARunningRemovalDoesNotDelayAStop` | |
| [`audit/remote_lookups_block_forwarded_commands`](bugs/remote-lookups-block-forwarded-commands.md) | 2 | Fixed | `SearchSlot.NoCallerWaitsForAReadThatHangs` | |
| [`audit/api_chunk_exceeds_size_limit`](bugs/api-chunk-exceeds-size-limit.md) | 3 | Fixed | `OperationsApi.AnswersAnOversizedRequestThatIsSentWhole` | |
| [`specs/api_oversized_body_gets_no_status`](bugs/api-oversized-body-gets-no-status.md) | 3 | Fixed | `OperationsApi.AnswersAnOversizedRequestThatIsSentWhole` | |
| [K21](bugs/stalled-threads-block-a-return.md) | 3 | Fixed | `SnapshotTransferTest.ReportsAStallOfTheAcceptorOrOfOneSender` | |
| [K28](bugs/remote-lookup-times-out.md) | 3 | Fixed | `ConnectionRecords.TheTimeoutOfASearchGrowsWithItsPeriod` | By a longer timeout. It is no faster, and no search of 180 days was run |
| [`audit/api_lookups_are_not_logged`](bugs/api-lookups-are-not-logged.md) | 1 | Fixed | `OperationsApi.LogsEveryLookupWithItsMembers` | |
| [`audit/api_refuses_intermediate_authority`](bugs/api-refuses-intermediate-authority.md) | 2 | Fixed | `OperationsApi.AdmitsTheClientsOfAnIntermediateAuthorityAndNotThoseOfItsRoot` | |
| [`audit/api_cannot_finalize_upgrade`](bugs/api-cannot-finalize-upgrade.md) | 2 | Fixed | `OperationsApi.ServesEveryPathThatItLists` | |
| [`specs/etcd_client_omits_intermediate_certificate`](bugs/etcd-client-omits-intermediate-certificate.md) | 3 | Fixed | `test_a_client_certificate_may_come_from_an_intermediate_authority` | |
| [`record/reload_reports_no_change_for_pcp`](bugs/reload-reports-no-change-for-pcp.md) | 1 | Fixed | `SettingChanges.NameAChangeOfEveryKey` | |
| [`audit/explain_is_wrong_for_new_ipv6_subscriber`](bugs/explain-is-wrong-for-new-ipv6-subscriber.md) | 1 | Fixed | `Nat64.ExplainsTheHairpinAndThePortOfANewSubscriber` | |
| [`operator/subscriber_omits_static_address`](bugs/subscriber-omits-static-address.md) | 1 | Fixed | `OperationsMappings.AForwardIsAddedListedKeptAndRemoved` | |
| [`audit/capture_omits_later_fragments`](bugs/capture-omits-later-fragments.md) | 3 | Partly fixed | `WorkerTest.ACaptureOfASubscriberHasItsLaterFragmentsOnBothSides`, `WorkerTest.ExpectedFailureACaptureOmits*` | A fragment that reaches another node than its first one |
| [`operator/full_nat64_table_raises_no_alert`](bugs/pool-and-nat64-alerts.md) | 3 | Fixed | `AlertRules.EachNat64TableFiresBeforeAndWhileItRefuses` | |
| [`operator/deterministic_pool_raises_false_alert`](bugs/pool-and-nat64-alerts.md) | 3 | Fixed | `OperationsReports.TheMetricsOfADeterministicPoolCountOnlyItsOverflow` | |
| [The six messages](bugs/messages-hide-their-cause.md) | 3 | Fixed | `LookupCommand.AnErrorShowsInvisibleBytesAndAMistakenDirectory` | One has no test |

## 5. Networks

| Case | Rank | State | Test | What remains, or a condition |
| --- | --- | --- | --- | --- |
| [`network/large_pool_delays_routed_fence`](bugs/large-pool-delays-routed-fence.md) | 1 | Fixed | `tests/real_clients/test_router_fence.py` | With the new `fence.nft`. Without it the group is not `protected`, which is a limit |
| [`network/flooded_frames_are_emitted_twice`](bugs/flooded-frames-are-emitted-twice.md) | 1 | Fixed | `FloodedFrameTest` | With the switch filter on the router's port. Otherwise a limit |
| [`network/large_pool_prolongs_crash`](bugs/large-pool-prolongs-crash.md) | 2 | Partly fixed | `test_a_large_pools_packets_avoid_a_dead_node_while_its_routes_stay`, `cold_takeover_with_large_pool_is_slow` (not in CI) | Cold standbys, and the 20 s after some reloads, which no test shows |
| [`network/nat64_black_hole_after_mac_change`](bugs/nat64-black-hole-after-mac-change.md) | 2 | Fixed | `KernelRoutesTest.CorrectsTheIpv6NeighbourEntriesOfBothEnds` | |
| [`network/protected_without_nat64_announcement`](bugs/protected-without-nat64-announcement.md) | 2 | Partly fixed | `test_a_node_that_does_not_announce_the_nat64_prefix_is_not_protected`, `unprobed_nat64_node_is_protected` (not in CI) | Not behind a router that forwards no IPv4 probe, or on a cold standby |
| [`network/dpdk_fallback_keeps_edited_queues`](bugs/dpdk-fallback-keeps-edited-queues.md) | 2 | Fixed | `DpdkFallbackTest.OtherDevicesOrQueuesNeedANewProcessThatUsesTheCopy` | The test omits the `exec`, and was not seen to fail |
| [K39](bugs/slight-loss-keeps-traffic.md) | 2 | Open, attempted | `slight_loss_keeps_traffic` (not in CI) | Seven settings, in 1,000 simulated trials each |
| [`network/control_queue_drops_traffic`](bugs/control-queue-drops-traffic.md) | 3 | Fixed | `XdpSocketsTest.AControlQueueNeedsAnRssTable` | Such a start is refused |
| [`network/routed_node_drops_priority_tags`](bugs/routed-node-drops-priority-tags.md) | 3 | Fixed | `test_a_routed_node_accepts_priority_tags` | |
| [`network/hairpin_between_vlans_is_lost`](bugs/hairpin-between-vlans-is-lost.md) | 3 | Partly fixed | `test_a_hairpin_reaches_an_on_link_subscriber_of_another_vlan`, `hairpin_to_silent_subscriber_is_lost` (not in CI) | A receiver that no node has learned |
| [K55](bugs/unmeasured-link-is-protected.md) | 3 | Partly fixed | `SegmentNodes.ForwardWithoutIpv4*`, `lone_gateways_faulty_link_is_protected` (not in CI) | A lone gateway's side without a router |
| [`network/zebra_restart_restores_stale_routes`](bugs/zebra-restart-restores-stale-routes.md) | 2 | Fixed | `ZebraGuardTest.BgpStaysBlockedUntilTheBgpdOfAnEndedZebraRestarts` | |
| [`network/stalled_zebra_outlasts_bfd`](bugs/stalled-zebra-outlasts-bfd.md) | 2 | Fixed | `ZebraGuardTest.TheRouterLearnsOfTheBlockWithoutATimeout` | |
| [K40](bugs/killed-node-keeps-routes-with-frr.md) | 2 | Partly fixed | `test_a_node_that_is_killed_together_with_its_zebra_gets_no_traffic`, `MetricPolicyTest.ExpectedFailure*` | The kill is fixed while a survivor is healthy. The crashes of 101 to 512 ms were not investigated, and have no test |
| [`network/full_outside_ring_drops_inbound_frames`, R5](bugs/full-outside-ring-drops-inbound-frames.md) | 3 | Fixed | `EthernetQueueTest.AFullRingRefusesNoFrameOfTheOtherSide` | |
| [`network/short_pause_loses_routed_packets`](bugs/short-pause-loses-routed-packets.md) | 3 | Open, not attempted | `short_pause_loses_routed_packets` (not in CI) | Four options, none built |
| [K42](bugs/gateway-stop-loses-packets.md) | 3 | Partly fixed | `test_the_stop_of_the_gateway_that_has_the_addresses_loses_no_packet`, `fleet_drain_loses_packets` (not in CI), `LoadShedding.AStreamThatFillsTheOverflowLosesOnlyItsOwnPackets` | Only the gateway's stop is fixed |
| [K43](bugs/traffic-interface-answers-peer-arp.md) | 3 | Fixed | `test_a_first_start_corrects_the_peers_that_a_traffic_interface_has_answered` | |
| [K45](bugs/k46-slow-reactions.md) | 3 | Open, not attempted | `reaction_is_slow` (not in CI), `probes_add_to_congestion` (not in CI) | |
| [L1](bugs/dpdk-differs-from-nic-drivers.md) | 3 | Fixed | `DeviceSetTest.BgpAndBfdHaveFlowRulesOfTheirOwn` | L1 to L8: on models of the drivers. No NIC has run them |
| [L2](bugs/dpdk-differs-from-nic-drivers.md) | 3 | Fixed | `DeviceSetTest.EveryReceiveRingDropsItsOwnOverflow` | |
| [L3](bugs/dpdk-differs-from-nic-drivers.md) | 3 | Fixed | `DeviceSetTest.AnExternalBufferReturnsToItsDriverAfterTheTransmit` | |
| [L4](bugs/dpdk-differs-from-nic-drivers.md) | 3 | Fixed | `DeviceSetTest.ADeviceReportsItsLinkByInterruptIfItCan` | |
| [L5](bugs/dpdk-differs-from-nic-drivers.md) | 3 | Fixed | None | It needs the device |
| [L6](bugs/dpdk-differs-from-nic-drivers.md) | 3 | Fixed | `DeviceSetTest.AFrameThatMayHaveToBeErasedIsNotCopiedIntoItsDescriptor` | |
| [L7](bugs/dpdk-differs-from-nic-drivers.md) | 3 | Fixed | `DeviceSetTest.ASmallHashTableIsEnlarged*` | |
| [L8, R3](bugs/dpdk-differs-from-nic-drivers.md) | 3 | Fixed | `DeviceSetTest.ControlFramesThatTheFlowRulesMiss*` | |

## 6. Upgrades, reloads and the fleet

| Case | Rank | State | Test | What remains, or a condition |
| --- | --- | --- | --- | --- |
| [`fleet/returning_machine_restores_old_file`](bugs/returning-machine-restores-old-file.md) | 1 | Fixed | `RestoredEtcd.AnOutdatedPlacementDoesNotMakeItsFileTheNewest` | |
| [`fleet/removed_machines_bootstrap_shard_again`](bugs/removed-machines-bootstrap-shard-again.md) | 1 | Partly fixed | `OutdatedFileTest`, `OutdatedFileTest.RemovedMachinesWithErasedDisks*` | The script's case is fixed. Machines with erased disks still do it: [their inputs equal a first start's](fleet-file-authority.md) |
| [`fleet/spare_with_old_file_stops_fleet`](bugs/removed-machines-bootstrap-shard-again.md) | 2 | Fixed | `OutdatedFileTest` | |
| [`upgrade/one_file_lowers_group_limit`](bugs/one-file-lowers-group-limit.md) | 1 | Fixed | `test_the_file_of_an_election_winner_does_not_lower_the_limit` | |
| [`upgrade/fallback_undoes_reloaded_limit`](bugs/fallback-undoes-reloaded-limit.md) | 1 | Fixed | `test_a_fallback_asks_for_no_limit` | |
| [D5](bugs/manual-misleads-the-operator.md) | 2 | Fixed | None | In the manual only. The next `ftnat reload` still undoes a reload with `text` |
| [`fleet/class_ignores_shard_settings`](bugs/class-ignores-shard-settings.md) | 1 | Fixed | `FleetFile.ATopLevelClassTakesItsAbsentKeysFromEachShard` | |
| [`fleet/renumbering_mixes_pools`](bugs/renumbering-mixes-pools.md) | 1 | Fixed | `AwaitedPoolTest` | |
| [`upgrade/smaller_table_prolongs_outage`](bugs/smaller-table-prolongs-outage.md) | 2 | Fixed | `test_a_node_does_not_compact_its_table_while_a_peer_waits_for_it` | |
| [`fleet/refused_mtu_keeps_members_down`](bugs/refused-mtu-keeps-members-down.md) | 2 | Fixed | `test_a_member_starts_while_its_shard_refuses_an_mtu` | The test was not run without the fix |
| [`upgrade/crashed_node_does_not_fall_back`](bugs/crashed-node-does-not-fall-back.md) | 3 | Fixed | `test_a_crashed_node_falls_back_after_any_start_error` | |
| [`upgrade/fallback_restores_old_peer_address`](bugs/fallback-undoes-reloaded-limit.md) | 3 | Fixed | `test_a_fallback_has_the_reloaded_peer_addresses` | |
| [`upgrade/accepted_file_stops_start`](bugs/accepted-file-stops-start.md) | 3 | Fixed | `test_check_config_refuses_inside_prefixes_with_which_no_node_starts` | |
| [`upgrade/second_round_keeps_large_table`](bugs/second-round-keeps-large-table.md) | 3 | Open, not attempted | `test_rolling_restarts_shrink_a_table_whose_connections_have_ended` | Two options, neither built |
| [`fleet/new_key_stops_repairs`](bugs/new-key-stops-repairs.md) | 3 | Partly fixed | `FleetAgentTest.ALaterReleasesKey*`, `FleetCopy.ExpectedFailureALaterReleasesValue*` | A new value of a known key |
| [K44](bugs/restart-applies-refused-mtu.md) | 3 | Fixed | `test_a_node_raises_no_mtu_until_each_gateway_has_answered` | |
| [`upgrade/upgrade_ignores_changelog_settings`](bugs/upgrade-ignores-changelog-settings.md) | 1 | Fixed | `test_the_first_primary_logs_the_keys_that_the_old_format_lacks` | |
| [`upgrade/second_upgrade_stays_down`](bugs/second-upgrade-stays-down.md) | 2 | Fixed | `test_a_second_upgrade_from_version4_resumes_if_the_old_release_has_run` | If 0.5.0 made the first attempt, by a step of the manual |
| [`upgrade/reload_locks_out_unmigrated_node`](bugs/reload-locks-out-unmigrated-node.md) | 3 | Fixed | `test_a_node_of_version4_joins_after_its_group_has_reloaded_the_inside_prefixes` | For files of 0.4.0 |
| [`upgrade/upgrade_admits_denied_hairpins`](bugs/upgrade-ignores-changelog-settings.md) | 3 | Fixed | None | Only by a step in the changelog |
| [`fleet/placement_exceeds_memory`, R4](bugs/placement-exceeds-memory.md) | 3 | Fixed | `FleetPlanner.PlacesNoMemberBeyondAMachinesMemory` | Only an adapted script passes |
| [`fleet/new_shard_stuck_on_cut_off_machine`](bugs/new-shard-stuck-on-cut-off-machine.md) | 3 | Fixed | `FleetPlanner.ReplacesANewShardsMemberThatIsCutOffOrDrained` | |
| [R12](bugs/closed-claims-fill-the-ledger.md) | 3 | Open, not attempted | `AddressPlannerTest.ExpectedFailureClosedClaimsFillTheLedger` | |

## 7. Tests and the manual

| Case | Rank | State | Test | What remains, or a condition |
| --- | --- | --- | --- | --- |
| [K47](full-check-of-0.5.0.md) | 2 | Open, not attempted | `.ci/full` (not in CI) | No whole run was recorded by then |
| [K49](bugs/k49-simulator-expects-hairpin-to-retired-address.md) | 2 | Partly fixed | `MemberTest.TheSimulatorExpectsNoHairpin*` | The false P4 and PCP's epoch are fixed. No change is recorded for forwarded endpoints' dynamic ports or for deferred openings |
| [K50](loosened-checks.md) | 2 | Partly fixed | `tests/system/test_broken_builds.py` | Losses and lost counts that no stall explains now fail. Those near a stall or a fault still pass, as do single outages |
| [K51](loosened-checks.md) | 2 | Partly fixed | `OperationsMappings.ARunningRemovalDoesNotDelayAStop`, `MappingProperty` | The seeds and the bound of a real stop are restored, and three changes were judged right. Single datagrams are still repeated, and the slow backfill is untraced |
| [K52](bugs/checks-leave-gaps.md) | 2 | Open, not attempted | None | Two gaps remain, and no change is recorded for the others |
| [K53](bugs/checks-leave-gaps.md) | 2 | Partly fixed | None | The threshold still rises, but the report now lists every delay over 1 ms |
| [K54](bugs/real-client-tests-on-a-busy-host.md) | 2 | Partly fixed | None | Some causes are fixed. [Others are listed](../docs/known-issues.md#the-checks) |
| [The bench hides delays](bugs/bench-hides-delays.md) | 2 | Fixed | `OutageAnalysisTest.ReportsEveryDelayOutsideTheOutage` | |
| [D3](bugs/manual-misleads-the-operator.md) | 2 | Fixed | `Verdict.APoolThatRefusesOverOnePercentFails` | |
| [D1, D2](bugs/sizing-page-is-too-small.md) | 2 | Fixed | None | In the manual |
| [D4, D6, D8, D9](bugs/manual-misleads-the-operator.md) | 3 | Fixed | None | In the manual |
| [The review's "Not true"](bugs/manual-misleads-the-operator.md) | 3 | Fixed | None | By R2, R3 and R4, and in the manual |

## The finds of the independent tests

The ranks are the testers' own, the worse one where they gave two. † marks a bug that a change after 0.5.0 caused. Their leads, and bugs that the fixes' authors found, are not counted: those have only their pages.

### Connectors, clients and networks

| Case | Rank | State | Test | What remains, or a condition |
| --- | --- | --- | --- | --- |
| [`paused_node_emits_old_packets`](bugs/paused-node-emits-old-packets.md) | 1 | Fixed | `WorkerTest.ShortBurstsDoNotEndTheDiscardingOfAStaleQueue` | |
| [`paused_gateway_misdelivers_old_packets`](bugs/paused-gateway-misdelivers-old-packets.md) | 1 | Fixed | `GatewayQueueTest.DropsEveryFrameThatWaitedDuringAStall` | |
| [`stalled_worker_emits_old_burst`](bugs/stalled-worker-emits-old-burst.md) | 1 | Fixed | `WorkerTest.AStallJustBeforeTheReceiveMakesItsFramesStale` | |
| [`busy_transmit_ring_erases_received_frames`](bugs/busy-transmit-ring-erases-received-frames.md) | 2 | Fixed | `XdpSocketsTest.TheExpiryOfAFrameThatHasLeftDoesNotEraseItsReusedBuffer` | |
| [`short_pause_loses_on_link_packets`](bugs/short-pause-loses-on-link-packets.md) | 3 | Fixed | `EthernetQueueTest.KeepsOnlyTheFramesThatArrivedBeforeTheLossOfTheirClaim` | |
| [`jumbo_ipv6_packet_leaves_truncated`](bugs/jumbo-ipv6-packet-leaves-truncated.md) | 3 | Fixed | `Config.Nat64OnXdpAllowsNoMtuThatATruncatedPacketFits` | Those MTUs are refused |
| [`ipv6_hairpin_gets_no_packet_too_big`](bugs/ipv6-hairpin-gets-no-packet-too-big.md) | 3 | Fixed | `Nat64.AHairpinBetweenHostsThatExceedsTheInsideMtuGetsPacketTooBig` | |
| [`cut_off_standby_black_holes_pool`†](bugs/filter-follows-announcement-that-switch-drops.md) | 2 | Fixed | `VirtualMacOwnerTest.AnAnnouncementThatTheSwitchDropsMovesNoFrame` | |
| [`partial_filter_attach_black_holes_pool`†](bugs/filter-follows-announcement-that-switch-drops.md) | 2 | Fixed | `VirtualMacOwnerTest.APortWithAFilterOfItsOwnTakesTheFramesOver` | |
| [`large_pool_return_loses_packets`†](bugs/large-pool-return-loses-packets.md) | 2 | Fixed | `MetricPolicyTest.WithALargePoolTheSurvivorsKeepTheirMetricWhileAReturnedNodeStarts` | |
| [`redirect_drops_large_packets_at_clean_stop`†](bugs/redirect-drops-large-packets-at-clean-stop.md) | 3 | Partly fixed | `test_a_running_node_keeps_the_packets_that_a_redirect_would_make_unfragmentable`, `redirect_drops_large_packets_at_clean_stop` (not in CI) | Routers that outlast the drain. One attempt failed |
| [`stop_after_zebra_failure_black_holes_flows`](bugs/stop-after-zebra-failure-black-holes-flows.md) | 2 | Fixed | `ZebraGuardTest.ANewProcessBlocksABgpdWhoseZebraHasEndedBeforeIt` | |
| [`limited_probes_redirect_healthy_nodes`†](bugs/limited-probes-redirect-healthy-nodes.md) | 2 | Partly fixed | `RoutedLinks.ALargePoolsTagStaysCurrentAtARouterThatLimitsForwardedProbes` | Behind a policer ahead of nftables, or after a reported loss. No test shows that |
| [`large_pool_router_return_loses_packets`](bugs/large-pool-router-return-loses-packets.md) | 3 | Fixed | `KernelRoutesTest.ANewRouterGetsTimeToLearnALargePool` | By a longer timer |
| [`virtio_server_node_never_restarts`](bugs/virtio-server-node-never-restarts.md) | 2 | Fixed | `test_a_server_starts_again_after_a_crash` | |
| [`virtio_client_never_reconnects`](bugs/virtio-client-never-reconnects.md) | 2 | Fixed | `test_a_client_ends_with_its_switch_so_that_a_restart_connects_again` | |
| [`renumbered_nat64_node_black_holes_flows`](bugs/renumbered-nat64-node-black-holes-flows.md) | 2 | Partly fixed | `test_the_routers_learn_a_nodes_new_ipv6_address` | Only on a running node whose next hop was its one address. See `renumbering_a_stopped_node_black_holes_flows` below |

### The core

| Case | Rank | State | Test | What remains, or a condition |
| --- | --- | --- | --- | --- |
| [`repeated_mapping_command_undoes_later_one`](bugs/repeated-mapping-command-undoes-later-one.md) | 1 | Fixed | `OperationsDelayedRequest.AnInterruptedAdditionDoesNotUndoALaterRemoval` | |
| [`interrupted_reload_undoes_later_reload`](bugs/interrupted-reload-undoes-later-reload.md) | 1 | Fixed | `OperationsDelayedRequest.AnInterruptedReloadDoesNotUndoALaterRollback` | |
| [`overlapping_end_is_confirmed_before_it_is_durable`](bugs/overlapping-end-is-confirmed-before-it-is-durable.md) | 1 | Fixed | `OperatorTaskTest.ATerminationWaitsUntilAnEarlierOneOfItsConnectionIsDurable` | |
| [`pcp_deletion_is_confirmed_before_it_is_durable`](bugs/pcp-deletion-is-confirmed-before-it-is-durable.md) | 1 | Fixed | `Pcp.ARepeatedDeletionWaitsForTheDisksAlsoAfterItsRowIsRemoved` | |
| [`lone_survivor_gives_live_forward_to_another_subscriber`](bugs/lone-survivor-gives-live-forward-to-another-subscriber.md) | 1 | Fixed | `UnknownPorts.AForwardAvoidsThePortsOfLostForwardsAndTheLowerHalf` | For a port that ftnat chose; the rest is K4 |
| [`recovery_hides_later_ipv6_traffic`, `recovery_hides_ipv6_traffic`](bugs/recovery-hides-later-ipv6-traffic.md) | 2 | Fixed | `BindingsTest.ALogWithoutCountsHidesNoLaterTrafficOfAReusedSlot` | |
| [`repeated_removal_is_refused_as_input_error`](bugs/repeated-removal-is-refused-as-input-error.md) | 3 | Partly fixed | `OperationsMappings.TheRepetitionOfAFailedRemovalSucceedsOnce`, `repeated_removal_fails_after_switchover` (not in CI) | A repetition on another node after an election |
| [`reload_during_reset_scan_diverges_replica`†](bugs/reload-during-reset-scan-diverges-replica.md) | 2 | Fixed | `OperatorTaskTest.NoOtherTaskLogsInputsUntilAPolicyIsInstalled` | |
| [`quarantine_refuses_tcp_while_pool_shows_free`†](bugs/small-blocks-refuse-tcp-after-a-recovery.md) | 3 | Fixed | `PortQuarantine.SmallSpareBlocksKeepMostPortsForTcp` | Blocks of 1 or 2 ports are still withheld whole |
| [`margin_exhausts_pool`†](bugs/margin-exhausts-pool.md) | 2 | Fixed | `DiskWaits.MappingsWithinOneSyncCauseNoLaterRefusal` | The change was undone |
| [`expired_esp_reopens_on_removed_address`†](bugs/expired-esp-reopens-on-removed-address.md) | 2 | Fixed from level 1 | `Portless.AnExpiredConnectionDoesNotReopenOnARemovedAddress`, `Portless.ExpectedFailureAtLevelZeroARecovery*` | At level 0 it remains after a recovery |
| [`old_resets_are_pinned`†](bugs/old-resets-are-pinned.md) | 2 | Fixed | `StaleRowTest.ARepeatedScanPinsNoResetAfterTheFailureWindow` | |
| [`late_replica_crashes_recovered_primary`†](bugs/late-replica-crashes-recovered-primary.md) | 2 | Fixed | `FileSystemTest.AReaderKeepsTheBytesOfAFileThatIsRemoved` | |
| [`corrupt_peer_disks_file_disqualifies_intact_peer`†](bugs/corrupt-peer-disks-file-disqualifies-intact-peer.md) | 3 | Fixed | `PeerDiskRecorder.IgnoresAFileWithAChangedDigit` | |
| [`stalled_worker_keeps_transfer_permit`†](bugs/stalled-threads-block-a-return.md) | 3 | Fixed | `TransferBudgetTest.AFetchTakesNoLockWhileAWorkerIsStalled` | |
| [`stalled_stream_blocks_return`†](bugs/stalled-threads-block-a-return.md) | 3 | Fixed | `LatentStallTest.APrimaryWhoseStreamStallsInItsScanHandsOverAndTheFetchEnds` | |
| [`stalled_or_lossy_node_lets_stray_reset_end_connection`](bugs/stalled-node-lets-stray-reset-end-connection.md) | 1 | Partly fixed | `StaleRowTest.AChallengeAckThatExpiresAtAStalledWorkerEndsNothing`, `StaleRowTest.ExpectedFailureAChallengeAckThatAStalledWorkerDrops*` | While room is short |
| [`largest_policy_change_never_ends`](bugs/largest-policy-change-never-ends.md) | 2 | Fixed | `LargePolicyTest` | |
| [`one_server_flood_refuses_all_new_connections`](bugs/one-server-flood-refuses-all-new-connections.md) | 2 | Fixed | `ServerLoadShedding.*` | But for the next row |
| [`server_flood_of_reset_fragments_is_not_shed`](bugs/one-server-flood-refuses-all-new-connections.md) | 2 | Partly fixed | `ServerLoadShedding`, `server_flood_of_reset_fragments_is_not_shed` (not in CI) | The others lose 1% to 54% instead of 75% to 83%. The cause is unknown |
| [`one_host_closes_all_inbound_connections`](bugs/one-host-closes-all-inbound-connections.md) | 2 | Fixed | `InboundQuota.AFloodOfManySubscribersLeavesRoomForTheOthers` | Up to one flooded subscriber for each 112 free entries |
| [`verified_flood`](bugs/complete-handshakes-fill-the-table.md) | None | Open, not attempted | `InboundQuota.ExpectedFailureCompleteHandshakesWithManyForwardsFillTheTable` | |
| [`pcp_flood_suppresses_icmp_errors`](bugs/pcp-flood-suppresses-icmp-errors.md) | 3 | Fixed | `RingBufferShortage.PcpResponsesLeaveBuffersForIcmpErrors` | |
| [`blocked_tcp_unpins_resets`†](bugs/blocked-tcp-unpins-resets.md) | 1 | Fixed | `StaleRowTest.ANodeWhoseStreamsAreStalledDoesNotEndThePin` | |
| [`new_group_refuses_on_half_empty_pool`†](bugs/new-group-refuses-on-half-empty-pool.md) | 2 | Fixed | `BlockHandover.ReturningHoldersLeaveOthersHalfOfTheAddressOrAllOtherBlocks` | |
| [`full_table_fails_static_address_reload`†](bugs/full-table-fails-static-address-reload.md) | 2 | Partly fixed | `Portless.AnEndedRowBecomesARestInAFullTable`, `Portless.ExpectedFailureAnEndedRowStays*` | After a much lower limit |
| [`reset_time_passes_for_peer_nonce`†](bugs/reset-time-passes-for-peer-nonce.md) | 3 | Fixed | `StrayReset.TheStoredTimeOfAResetIsNoPeerNonce` | |
| [`one_crash_ends_pinned_connections`†](bugs/one-crash-ends-pinned-connections.md) | 1 | Fixed | `CrashLoopTest.ThePinsOfOneCrashAfterALongStallStayInAFullQuota` | |
| [`crash_loop_fills_quota_with_own_resets`†](bugs/crash-loop-fills-quota-with-own-resets.md) | 2 | Fixed | `CrashLoopTest.ThePinsOfTheSubscribersResetsCountAfterTheClosedTimeout` | |
| [`one_way_mtu_loses_reports`](bugs/one-way-mtu-loses-reports.md) | 1 | Fixed | `WorkerTest.AReportIsKeptUntilItIsAcknowledged` | |
| [`large_lease_loses_challenge_acks`](bugs/large-lease-loses-challenge-acks.md) | 1 | Fixed | `LongElectionTimeoutTest` | |
| [`long_fault_and_one_crash_end_pins`†](bugs/long-fault-and-one-crash-end-pins.md) | 1 | Partly fixed | `LongFaultTest.ACrashEndsNoPinOfStalledStreams`, `LongFaultTest.ExpectedFailureACrashEndsThePinsOfStalledThreads` | Stalled threads, and a node that stays degraded |

### Records, commands, upgrades and the fleet

| Case | Rank | State | Test | What remains, or a condition |
| --- | --- | --- | --- | --- |
| [`export_omits_restored_holdings`](bugs/export-omits-restored-holdings.md) | 1 | Fixed | `ImpliedReleases.RandomRestartsRecoveriesAndNewGroups` | |
| [`export_from_backup_omits_releases`](bugs/export-from-backup-omits-releases.md) | 1 | Fixed | `ImpliedReleases.ABackupThatKeeps*` | |
| [`copied_audit_files_join_wrong_group`](bugs/copied-audit-files-join-wrong-group.md) | 1 | Fixed | `ImpliedReleases.ABackupThatKeepsTheEarlierGroupsFilesGivesTheSameEvents` | |
| [`reload_deletes_ipv6_counters`](bugs/reload-deletes-ipv6-counters.md) | 1 | Fixed | `OutdatedPrefixes.KeepTheirRowsButNoBlock` | |
| [`drains_strand_connection_records`](bugs/drains-strand-connection-records.md) | 2 | Fixed | `ConnectionRecordCopy.*` | |
| [`shard_removal_drops_due_connection_records`](bugs/shard-removal-drops-due-connection-records.md) | 2 | Fixed | `RemovedShardExporterTest.ExportsTheDueConnectionRecords` | |
| [`recovery_leaves_resized_forward_open`](bugs/recovery-leaves-resized-forward-open.md) | 2 | Fixed | `ImpliedReleases.ARecoveryEndsARangeThatItsLostTailHadWidened` | |
| [`folded_lost_tail_gets_no_releases`](bugs/folded-lost-tail-gets-no-releases.md) | 2 | Fixed | `FoldedFork` | |
| [`lone_clock_jump_deletes_connection_records`](bugs/lone-clock-jump-deletes-connection-records.md) | 2 | Fixed | `ConnectionRecords.AWrongClockExpiresNoFile` | |
| [`restored_backup_leaves_unnoticed_gap`](bugs/restored-backup-leaves-unnoticed-gap.md) | 3 | Fixed | `ImpliedReleases.AListingNoticesThatABackupHasShortenedASealedFile` | |
| [`member_finalize_blocks_fleet_rollback`](bugs/member-finalize-blocks-fleet-rollback.md) | 3 | Fixed | `test_a_fleet_changes_its_release_and_its_key_one_machine_at_a_time` | |
| [`finished_api_requests_fill_limit`†](bugs/finished-api-requests-fill-limit.md) | 2 | Fixed | `OperationsApi.AFinishedRequestDoesNotCountTowardTheLimit` | |
| [`unread_api_listing_delays_stop`](bugs/unread-api-listing-delays-stop.md) | 2 | Fixed | `OperationsApi.AClientThatDoesNotReadDoesNotDelayTheServersStop` | |
| [`varying_sync_time_prolongs_stop`†](bugs/varying-sync-time-prolongs-stop.md) | 2 | Fixed | `SyncPacer.AVaryingLatencyDoesNotKeepTheWindowSmall` | |
| [`slow_forwarded_listing_delays_stop`](bugs/slow-forwarded-listing-delays-stop.md) | 3 | Fixed | `RequestForwarder.AStopEndsAPeersListingHoweverFastThatIsRead`, `finalize_on_hanging_disk_delays_stop` (not in CI) | The parse of one very large file is not interrupted, nor is `upgrade finalize` on a hanging disk |
| [`stopped_capture_reports_success`†](bugs/stopped-capture-reports-success.md) | 3 | Fixed | `OperationsApi.ACaptureReportsThatAStopHasCutItShort` | |
| [`unreachable_dns_delays_stop`](bugs/unreachable-dns-delays-stop.md) | 3 | Fixed | `BlockedDns.*` | |
| [`crash_makes_remote_lookup_hide_lost_file`](bugs/crash-makes-remote-lookup-hide-lost-file.md) | 1 | Fixed | `ConnectionRecords.TheFileOfAStartClaimsNoTimeOfTheBatchesThatItRepeats` | |
| [`hanging_primary_disk_stops_connection_export`](bugs/hanging-primary-disk-stops-connection-export.md) | 3 | Fixed | `ConnectionRecords.APrimaryWhoseDiskHangsLeavesItsUnwrittenBatchesToTheReplicas` | |
| [`corrupt_copy_replaces_applied_file`](bugs/corrupt-copy-replaces-applied-file.md) | 1 | Fixed | `FleetCopy.WithAFlippedBitIsIgnored` | |
| [`renumbered_static_mapping_blocks_shard`](bugs/awaited-address-breaks-mappings-and-pools.md) | 2 | Fixed | `AwaitedPoolTest.AStaticMappingStays*` | |
| [`awaited_address_leaves_default_pool_empty`](bugs/awaited-address-breaks-mappings-and-pools.md) | 2 | Fixed | `AwaitedPoolTest.APoolKeepsItsLastAddress*` | |
| [`reverted_file_breaks_static_mapping`](bugs/awaited-address-breaks-mappings-and-pools.md) | 2 | Fixed | `AddressPlannerTest.ARevertedFile*` | |
| [`reordered_file_defeats_fallback`](bugs/reordered-file-defeats-fallback.md) | 2 | Fixed | `test_a_crashed_node_falls_back_after_the_nodes_were_reordered` | |
| [`recovered_empty_shard_finalizes_itself`](bugs/recovered-empty-shard-finalizes-itself.md) | 3 | Fixed | `FleetAgentTest.ARestartedNodeGetsTheFleetsFormatLevelForARecoveryWithoutAState` | |
| [`refused_file_keeps_agent_down`](bugs/refused-file-keeps-agent-down.md) | 3 | Partly fixed | `FleetCopy.StandsInForALocalFile*`, `FleetCopy.ExpectedFailureItDoesNotStandIn*` | An error in the TOML syntax |
| [`lower_limit_blocks_recovery`, `lower_limit_blocks_group_recovery`](bugs/lower-limit-blocks-recovery.md) | 2 | Fixed | `OperationsTableSize.TwoCrashedReplicasKeepStatesThatExceedALoweredLimit` | |
| [`copy_spreads_damaged_records`†](bugs/copy-of-connection-records-loses-some.md) | 1 | Fixed | `ConnectionRecordCopy.ABlockWithADamagedRecordIsTakenFromTheOtherPeer` | |
| [`full_budget_loses_newest_records`†](bugs/copy-of-connection-records-loses-some.md) | 1 | Fixed | `ConnectionRecordCopy.AtAFullBudgetNewerRecordsDisplaceOlderOnes` | |
| [`reassigned_static_port_blocks_shard`](bugs/reassigned-static-port-blocks-shard.md) | 2 | Partly fixed | `AwaitedMappingTest.*` | `reverted_awaited_mapping_blocks_shard` below |
| [`fleet_upgrade_strands_connection_records`](bugs/fleet-upgrade-strands-connection-records.md) | 1 | Partly fixed | `ConnectionRecordCopy.ANewMemberTakesOverTheRetiredFilesThatAddBatches`, `FleetAgentTest.ExpectedFailureRetiredRecordsStayOnAMachineThatTakesNoMember` | If none of the former machines can take a member, and `crash_after_adoption_strands_records` below |
| [`exact_records_get_error_bound`†](bugs/exact-records-get-an-error-bound.md) | 3 | Fixed | `ExportClock.ARoundHasOnlyConnectionRecordsWithTheSameError` | But for the one block that spans a change |
| [`retired_copy_starves_new_member`](bugs/retired-copy-starves-new-member.md) | 2 | Fixed | `ConnectionRecordCopy.APeerStaysPendingWhileAnotherShardsRetiredRecordsTakeTheSpace` | |
| [`two_damaged_blocks_truncate_copy`†](bugs/two-damaged-blocks-truncate-copy.md) | 3 | Fixed | `ConnectionRecordCopy.TheBlocksAfterADamagedOneKeepTheirListOfUnloggedSubscribers` | |
| [`lowered_limit_overcommits_machine`](bugs/lowered-limit-overcommits-machine.md) | 2 | Fixed | `FleetPlanner.CountsATableThatIsLargerThanItsShardsLoweredLimit` | Not under an agent of 0.5.0 |
| [`copied_records_look_damaged`†](bugs/copied-records-look-damaged.md) | 1 | Partly fixed | `ConnectionRecordCopy.TheCopyOfAGapBeginsThereAlthoughItsListOfUnloggedSubscribersIsEarlier` | After a rollback, 0.5.0 can misread two files with one first batch. No test shows that |

### Late finds

| Case | Rank | State | Test | What remains, or a condition |
| --- | --- | --- | --- | --- |
| [`restarted_successor_skips_reset_scan`](bugs/restarted-successor-skips-reset-scan.md) | 1 | Open, not attempted | `StaleRowTest.ExpectedFailureARestartedSuccessorDoesNotRepeatAnUnfinishedScan` | Two faults |
| [`clean_stop_gives_up_reports`](bugs/clean-stop-gives-up-reports.md) | 1 | Open, not attempted | `StaleRowTest.ExpectedFailureAStopJustAfterAStallOfItsStreamsGivesUpANodesReports` | A stop within 20 ms of a link's fault |
| [`recovery_skips_reset_scan`](bugs/recovery-skips-reset-scan.md) | 1 | Open, not attempted | `StaleRowTest.ExpectedFailureARecoveryDemotesNoReset` | With `wait_for_disk` |
| [`withdrawn_nodes_crash_pins_nothing`†](bugs/withdrawn-nodes-crash-pins-nothing.md) | 1 | Fixed | `StaleRowTest.ACrashOfANodeWithOneStalledWorkerPinsItsLastResets` | |
| [`short_stall_timeout_loses_challenge_acks`](bugs/short-stall-timeout-loses-challenge-acks.md) | 1 | Fixed | `LongElectionTimeoutTest.AConnectionSurvivesAStallOfTheStaleNodesWorkers` | |
| [`unused_ipv6_address_expiry_stops_all_traffic`†](bugs/unused-ipv6-address-expiry-stops-all-traffic.md) | 2 | Fixed | `test_the_removal_of_an_unused_ipv6_address_restarts_no_session` | The removal of a next hop that was one of several addresses is in the next row |
| [`renumbering_a_stopped_node_black_holes_flows`](bugs/renumbering-a-stopped-node-black-holes-flows.md) | 2 | Open, not attempted | `renumbering_a_stopped_node_black_holes_flows` (not in CI) | |
| [`new_zebra_unblocks_orphaned_bgpd`](bugs/new-zebra-unblocks-orphaned-bgpd.md) | 2 | Open, not attempted | `new_zebra_unblocks_orphaned_bgpd` (not in CI) | |
| [`apply_ignores_memory_of_stopped_machine`](bugs/apply-ignores-memory-of-stopped-machine.md) | 2 | Open, not attempted | `FleetAgentTest.ExpectedFailureApplyIgnoresTheMemoryOfAMachineWhoseAgentIsStopped` | |
| [`protected_behind_closed_ipv4_fence`](bugs/protected-behind-closed-ipv4-fence.md) | 3 | Open, not attempted | `protected_behind_closed_ipv4_fence` (not in CI) | |
| [`recovery_ends_previous_groups_quarantine`](bugs/recovery-ends-previous-groups-quarantine.md) | 3 | Open, not attempted | `recovery_ends_previous_groups_quarantine` (not in CI) | |
| [`interrupted_removal_fails_with_mixed_releases`†](bugs/interrupted-removal-fails-with-mixed-releases.md) | 3 | Partly fixed | `RequestForwarder.ARepetitionAfterAnUnknownPolicyBatch*` | It still fails, with the right reason |
| [`stale_reset_time_expires_connection`†](bugs/stale-reset-time-expires-connection.md) | 1 | Fixed | `StaleRowTest.TheStoredTimeOfAnEarlierResetDoesNotDateADemotion` | |
| [`reverted_awaited_mapping_blocks_shard`](bugs/reverted-awaited-mapping-blocks-shard.md) | 2 | Open, not attempted | `reverted_awaited_mapping_blocks_shard` (not in CI) | |
| [`crash_after_adoption_strands_records`](bugs/crash-after-adoption-strands-records.md) | 2 | Open, not attempted | `FleetAgentTest.ExpectedFailureAMemberThatIsReplacedBeforeItsPeersCopyLeavesItsRecordsRetired` | After an upgrade from 0.5.0 by drains |
| [`tag_probes_exhaust_router_policer`†](bugs/tag-probes-exhaust-router-policer.md) | 2 | Fixed | `RoutedLinks.ALargePoolsTagsYieldToAPolicerThatCountsThem` | |
| [`stale_reset_mark_shortens_timeout`†](bugs/stale-reset-mark-shortens-timeout.md) | 3 | Open, not attempted | `stale_reset_mark_shortens_timeout` (not in CI) | Only beside 0.5.0 |
| [`memif_server_node_never_restarts`](bugs/memif-server-node-never-restarts.md) | 3 | Fixed | `test_a_server_starts_again_after_a_crash` | |
| [`node_restart_unblocks_orphaned_bgpd`](bugs/node-restart-unblocks-orphaned-bgpd.md) | 2 | Open, not attempted | `node_restart_unblocks_orphaned_bgpd` (not in CI) | |
| [`adopted_records_block_newer_copy`](bugs/adopted-records-block-newer-copy.md) | 2 | Open, not attempted | `ConnectionRecordCopy.ExpectedFailureAdoptedRecordsBlockTheCopyOfNewerOnesOnASmallDisk` | On a small disk |
| [`restart_hides_large_table`](bugs/restart-hides-large-table.md) | 2 | Fixed | `FleetPlanner.CountsAStartingMemberWithItsPeersTable` | Not while all three members start at once |
| [`icmp_limit_ends_tags`†](bugs/icmp-limit-ends-tags.md) | 2 | Open, not attempted | `icmp_limit_ends_tags` (not in `.ci/run`) | Over 4,096 prefixes, and two limits at a router |
