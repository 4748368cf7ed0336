# With FRR, a stalled zebra went unnoticed

- **Found by** an independent tester (a model), area: connectors. It is in 0.3.0 too.
- **Symptom.** With one replica's zebra paused, the group was `protected`. With cold standbys, one of five switchovers to that node stopped all traffic for 3.6 s. With hot ones, its clean stop
  left 32 of 64 flows dead until the run ended.
- **Cause.** bgpd learns of no change of the routes, and goes on sending KEEPALIVEs. The node took one of those for the UPDATE.
- **Fix of the switchover.** Once a second the node samples how many bytes its daemon has sent beyond 19 for each segment. After a start or a drain that number must change. A KEEPALIVE counts only after 5 s,
  since a daemon that resumes may have nothing to send.
- **Test.** `DaemonMonitorTest.AKeepaliveStandsForAnUpdateOnlyAfterFiveSeconds`. Eight switchovers, spread over the keepalive interval, each handed over again and lost no packet.
- **Cost.** Two scans of the TCP sockets a second.
- **Still open: the stop.** The node can end the sessions only while its XDP program is attached, and bgpd then opens them again. That needs something that outlives the process, such as a pinned program, which was not tried.
  An idle node with a stalled zebra also still counts as protection. `tests/known_bugs/stalled_zebra_keeps_routes` shows it.
