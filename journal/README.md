# Journal

Each entry records one design decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code of its time, and
[the manual](../docs/README.md) describes today's. [`bugs/`](bugs) has the notes on single bugs.

## The group and its log

- [Every node forwards](every-node-forwards.md)
- [The takeover protocol](takeover-protocol.md)
- [The election timeout](election-timeout.md)
- [One owner for the permission to emit](emit-permission.md)
- [A late link thread is not a failed machine](lease-repetition.md)
- [Steering by heartbeats](steering.md)
- [A fence for each node: tokens](token-fence.md)
- [One log of batches over many streams](ordered-log.md)
- [The tasks that follow and write the log](log-tasks.md)
- [Who sends the log, and over what](log-transport.md)
- [The peer network: encryption and dead connections](peer-network.md)
- [Links that pass heartbeats but not the log](half-working-links.md)
- [The link thread under backlog](link-batching.md)
- [Operator commands across elections](commands-across-elections.md)
- [What the packet, commit and takeover threads may wait for](non-blocking-service.md)
- [Reloads of millions of rule elements](large-policies.md)
- [Traffic counters: folded from the log, or updated in place](traffic-counters.md)
- [A takeover between sites](sites.md)

## Replay and snapshots

- [Keeping a hot replica close](hot-standby.md)
- [A cold standby that keeps its indexes](cold-standby.md)
- [Hot replicas apply the logged rows](applied-rows.md)
- [Replay on CPUs that a primary also uses](replay-cpus.md)
- [Records carry their slot, and an update is ordered by its row](logged-slots.md)
- [Comparing the nodes' rows](row-digests.md)
- [Snapshots that do not stop the workers](snapshots.md)
- [Snapshot transfer and the disk writers as tasks](transfer-tasks.md)
- [The time until a restarted node is protected](catch-up.md)
- [The time that a takeover and a restart cost](takeover-and-restart.md)

## Disks, recovery and upgrades

- [A log on disk that needs no rules](disk-log-of-rows.md)
- [Packing the log on disk](packed-log.md)
- [What the durable batch promises](disk-writers.md)
- [How often a snapshot is synced](snapshot-sync-window.md)
- [Power loss on all three nodes](power-loss.md)
- [Reserved ports](port-reservations.md)
- [A quarantine of ports instead of blocks](port-quarantine.md)
- [Invisible reservations](invisible-reservations.md)
- [How the other layers learn of a recovery](recovery-flag.md)
- [A clean restart while one node is down](restart-with-one-peer.md)
- [Whose a directory is, and whether it is a copy](directory-owners.md)
- [Recovering without an operator](automatic-recovery.md)
- [Stale disks in a recovery](stale-disks.md)
- [Opening the data of format version 1](migration.md)
- [Format 5: one migration for everything that follows](format-5.md)
- [Upgrades, a larger table and a new key without a stop](upgrades-in-service.md)
- [The file or the group's settings](file-or-group-settings.md)

## NAT rules

- [The TCP tracker's handshake, and its record budget](tcp-tracker.md)
- [TCP tracking with the subscriber as the authority](tcp-subscriber-authority.md)
- [Stray RSTs ended idle connections](stray-resets.md)
- [Firewall rules did not match hairpins by inside addresses](hairpin-rules.md)
- [One admission for every opening](one-admission.md)
- [Which datagram a fragment belongs to](fragment-identity.md)
- [Fragments of one datagram on several nodes](fragments-on-several-nodes.md)
- [Unanswered inbound packets filled the table](inbound-limit.md)
- [Port blocks and the pool's locks](port-pool.md)
- [Pools and classes](pools-and-classes.md)
- [GRE and ESP on shared addresses](gre-and-esp.md)
- [PCP](pcp.md)
- [Deterministic pools](deterministic-pools.md)
- [Port forwards, port ranges and static addresses](port-forwards.md)
- [A static mapping in use could not be removed](static-mapping-removal.md)
- [Pacing the expiries](expiry-pacing.md)

## Speed

- [Where the time goes in a crash](where-the-time-goes.md)
- [The baseline](baseline.md)
- [The rate targets that are still short](throughput-targets.md)
- [The parser, the rewriter, the firewall classifier and the fragment cache](packet-path.md)
- [The packet rate when every node can forward](packet-rate.md)
- [Table layout and prefetching](prefetching.md)
- [The vector path](vector-path.md)
- [The cost of a connection](connection-cost.md)
- [Record groups: a cheaper connection on the primary](record-groups.md)
- [What shares the subscriber's cache line](subscriber-line.md)
- [What the fixes of 0.4.0 cost](cost-of-0.4.0.md)
- [Idle cores: packing workers, and when to sleep](idle-cores.md)
- [Why the packet rate that holds is below the short trials](rate-that-holds.md)
- [The cost of a large policy](large-policy-cost.md)
- [What runs on the link thread, or while the workers are paused](link-thread-and-pauses.md)
- [A primary whose links lose packets](lossy-primary-delays-a-replica.md)
- [Overload control](overload-control.md)
- [Whoever causes the load is dropped first](overload-fairness.md)
- [The shedder asks the packet path](shedder-asks-the-packet-path.md)
- [Deferred openings](deferred-openings.md)
- [The largest loads](largest-loads.md)
- [The milliseconds of a takeover](takeover-latency.md)
- [Background threads on the workers' CPUs](background-threads.md)
- [The start of a node: its log, its memory and its indexes](fast-start.md)
- [A transfer over several streams](parallel-transfer.md)
- [What delays a sync of the log](disk-under-load.md)
- [Replicas keep their rows after a power loss](log-tail-after-recovery.md)
- [A margin of reserved ports](reservation-margin.md)
- [Implicit reservations](implicit-reservations.md)
- [The pace of the reserver](pace-of-the-reserver.md)
- [Replay's speed](replay-speed.md)
- [Refusals in a storm](storm-refusals.md)
- [The reference state on separate machines](reference-state-on-separate-machines.md)

## Networks

- [The UDP tunnel and its gateway](tunnel.md)
- [AF_XDP against kernel NAT on veth](xdp-versus-kernel.md)
- [Fencing on Linux interfaces](xdp-fence.md)
- [Stale and flooded frames](stale-frames.md)
- [AF_XDP on NICs](af-xdp-on-nics.md)
- [The DPDK port](dpdk-port.md)
- [NAT64's state: IPv6 hosts under IPv4 IDs](nat64.md)
- [NAT64's packets: one rewrite at release](nat64-packets.md)
- [NAT64 behind routers: IPv6 routes in the IPv4 sessions](nat64-routed.md)
- [Attaching behind routers](routed-attachment.md)
- [The kernel's table and the fence](kernel-table-and-fence.md)
- [A router's fence that does not wait for the routes](fence-by-bfd.md)
- [The survivors outrank a silent node](survivor-med.md)
- [One way to judge a path](one-way-to-judge-a-path.md)
- [Probes that yield](probes-that-yield.md)

## The audit trail

- [The audit trail](audit-trail.md)
- [Branches in the audit trail](audit-branches.md)
- [The time of an audit record](audit-clocks.md)
- [Audit files of several groups, and copying a long trail](audit-groups.md)
- [Export to several collectors](event-export.md)
- [The export reads the trail](export-from-the-trail.md)
- [Drops by subscriber, explanations and captures](diagnostics.md)
- [A record for each connection](connection-records.md)
- [The certainty of connection records](certainty-of-connection-records.md)

## The fleet

- [The fleet's control plane](fleet-control.md)
- [The fleet's address ledger](address-ledger.md)
- [An address leaves a group only with logged releases](address-release.md)
- [A fleet's identity, full disks and restarts](fleet-identity-and-disks.md)
- [Which of a fleet's files wins](fleet-file-authority.md)
- [When a fleet's status trusts a report](fleet-report-trust.md)
- [Retired members' connection records](retired-connection-records.md)
- [Routed shards in a fleet](routed-fleet.md)
- [The fleet's load scripts on new seeds](fleet-load-runs.md)
- [A fleet in three sites](fleet-in-three-sites.md)
- [The fleet on separate machines](fleet-on-separate-machines.md)

## Test design

- [The simulator and the Spin model](simulator.md)
- [Simulating a group whose nodes all forward](simulating-forwarders.md)
- [Mutants as patches](mutants.md)
- [An independent check of the promises](promise-check.md)
- [Conditions that the fixes of 0.4.0 added to promises](promises-and-their-conditions.md)
- [Checking a group whose nodes all forward](checking-all-forwarders.md)
- [The traffic generator and checker](traffic-generator.md)
- [Injecting faults into real processes without root](fault-injection.md)
- [The bench's verdict](bench-verdict.md)
- [Searching for the highest rate](max-rate-search.md)
- [The conformance suite on the fast path](burst-conformance.md)
- [Checks that can fail, on a host that stalls](checks-that-can-fail.md)
- [The time of CI](ci-time.md)
- [The flaky tests of 0.5.0](flaky-tests-of-0.5.0.md)
- [Tests that failed at random](flaky-tests.md)
- [ASan and UBSan in CI](sanitizers.md)
- [Two programs, and a typed status](two-programs.md)
- [Distinct types for epochs, batch indexes and times](distinct-types.md)
- [Two failures on a contended host](contended-host.md)
- [CI fails on a contended host](ci-on-a-contended-host.md)
- [The fleet's system tests failed on a contended host](fleet-tests-on-a-contended-host.md)
- [The tests with real clients on a contended host](real-clients-on-a-contended-host.md)
- [C++ tests that failed on a contended host](unit-tests-on-a-contended-host.md)

## Results and reviews

- [Figures up to 0.2.0](figures-0.2.0.md)
- [Runs on the way to 0.3.0](figures-0.3.0.md)
- [Runs from 0.3.0 until shortly before 0.5.0](figures-before-0.5.0.md)
- [The figures of 0.5.0](figures-0.5.0.md)
- [The figures of 0.5.1](figures-0.5.1.md)
- [New simulator seeds with the restored checks](seeds-of-0.4.0.md)
- [New simulator seeds for 0.5.0](seeds-of-0.5.0.md)
- [Verdicts on the loosened checks](loosened-checks.md)
- [A second reading of the checkers and the protocol](second-reading.md)
- [Open bugs found during the work on 0.4.0](open-finds.md)
- [Are the replaced checks of 0.5.0 as strict?](replaced-checks-0.5.0.md)
- [Are the replaced checks of 0.5.1 as strict?](replaced-checks-0.5.1.md)
- [Which limits of 0.5.1 are bugs?](limits-of-0.5.1.md)
- [The bugs of 0.5.0, and their states](bugs-of-0.5.0.md)
- [An unexplained violation on a contended host](unexplained-violation-under-cpu-steal.md)
- [The promises of 0.3.0, compared with 0.5.0](promises-of-0.5.0.md)
- [The manual of 0.5.0, and trying its procedures](manual-of-0.5.0.md)
- [The reproductions of earlier bugs](reproductions-of-0.5.0.md)
- [The full check before 0.5.0](full-check-of-0.5.0.md)
- [The checks before 0.5.1](release-checks-of-0.5.1.md)
- [The design review of 0.5.0, and three new workloads](design-review-of-0.5.0.md)
- [The targets of 0.5.0: met, missed or not tried](targets-of-0.5.0.md)
- [Open results after the speed work, the upgrades and the automatic recovery](open-results-of-0.5.0.md)
- [An independent test of exports, data directories and the upgrade](independent-test-of-exports-and-disks.md)
- [An independent test of recovery, upgrades and planned changes](independent-test-of-operations.md)
- [An independent test of resets, rules, floods, reloads and outages](independent-test-of-packets-and-reloads.md)
- [Independent test of pools, classes and the data path](independent-test-of-pools-and-the-data-path.md)
- [An independent test of NAT64, restarts and the migration](independent-test-of-nat64-and-restarts.md)
- [An independent test of the real networks](independent-test-of-the-networks.md)
- [An independent test of forwards, connection records and diagnostics](independent-test-of-forwards-and-records.md)
- [The promise test of 0.5.0](promise-test-of-0.5.0.md)
