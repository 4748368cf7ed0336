# A node whose peer TCP is blocked counts as having reported its challenge ACKs

- **Found by** an independent tester (a model), area: core.
- **Symptom.** One node's peer TCP is blocked for longer than `tcp_transitory` while its heartbeats pass, and the subscribers are over 75% of their quota. Of 2,000 connections with a stray RST whose challenge ACK
  that node had emitted, all ended. So they did when a cut-off node returned on a link with an MTU of 1,400 or 40% loss. A complete cut, ample room or a shorter fault ended none.
- **Cause.** From reading: `LostReportDetector::track_reports` infers that a node has reported from 750 ms of heartbeats that say `kWithdrawn` without `has_fault`. That is meant for cold replicas,
  but a hot replica that cannot get the log says the same. `ResetDemoter` then unpins the rows, and the sweeper reclaims them.
- **Fix.** Only a node that is healthy or recovering counts as reporting. Its read barriers then pass, on the connection that carries the reports.
- **Test.** `StaleRowTest.ANodeWhoseStreamsAreStalledDoesNotEndThePin`, which fails without the fix, and `tests/known_bugs/blocked_tcp_unpins_resets`.
- **Cost.** A cold replica is always withdrawn, so with cold standbys a pause leaves its pins, as a crash does. A heartbeat flag for verified segments would avoid that, but no flag is free.
- **Lead.** In the simulator, stalled streams without a pause pinned no RST at all, with a very short `tcp_transitory`. That was not examined.
