# With FRR, a stalled zebra went unnoticed

- **Found by** an independent tester (a model), area: connectors. It is in 0.3.0 too.
- **Symptom.** With one replica's zebra paused, the group was `protected`. With cold standbys, one of five switchovers to that node stopped all traffic for 3.6 s. With hot ones, its clean stop
  left 32 of 64 flows dead until the run ended.
- **Cause.** bgpd learns of no change of the routes, and goes on sending KEEPALIVEs. The node took one of those for the UPDATE.
- **Fix of the switchover.** Once a second the node samples how many bytes its daemon has sent beyond 19 for each segment. After a start or a drain that number must change. A KEEPALIVE counts only after 5 s,
  since a daemon that resumes may have nothing to send.
- **Test.** `DaemonMonitorTest.AKeepaliveStandsForAnUpdateOnlyAfterFiveSeconds`. Eight switchovers, spread over the keepalive interval, each handed over again and lost no packet.
- **Cost.** Two scans of the TCP sockets a second.
- **Fix of the stop and of the status.** The node could end the sessions only while its XDP program was attached, and bgpd then opened them again with the old routes. It now reads the backlog of zebra's netlink socket
  in `/proc/net/netlink`, and causes two route events every 250 ms so that an idle zebra has some. A backlog that does not shrink for 500 ms is an impairment. Once the node has withdrawn, policy rules block BGP. They outlive the process.
- **A regression of that fix,** found by an independent tester (a model), area: links. With every zebra paused, a cut of the peer network for 1 s stopped all traffic until a zebra resumed, since each node stayed withdrawn behind its rules.
  A node now removes them while it hears a peer and none could forward. The outage is then 2.9 s (`stalled_zebras_prolong_outage`). While a peer forwards, a node that has withdrawn stays out until its zebra resumes.
- **Rejected.** A pinned XDP program would keep 0.3.0 from attaching. A prefix that is announced only as a probe would cause endless BGP updates, and the operator's filters may drop it.
- **Tests.** `ZebraMonitor`, `test_bgp_stays_blocked_after_a_stop_while_zebra_reads_no_events`, and with FRR `tests/known_bugs/stalled_zebra_keeps_routes`.
- **A zebra that has ended** has no socket, and its node's clean stop lost traffic in the same way. So a node that has seen a zebra also leaves the rules if its last drain was not sent (`failed_zebra_keeps_routes --stop`).
  Such a node still counted as protection. The missing socket is now a stall while `/proc/net/unix` lists bgpd's VTY socket, so stopping an unused FRR beside BIRD impairs nothing
  (`test_a_node_is_no_protection_while_bgpd_runs_without_its_zebra`). With cold standbys, the primary's handover after its zebra's end cost 13 packets in one run, and with hot ones none.
  A restart of zebra alone then cost 35 packets, against 8 before, in one run each.
- **Cost and limits.** The socket is recognized by its subscriptions, which were checked with FRR 8.4. The rules were tested without VRFs, and 0.3.0 does not remove them. The sessions' end cost 13 packets in one run.
- **A process that was killed** while it forwarded left no rules. [The kernel's table and the fence](../kernel-table-and-fence.md) has that fix.
