# A stop just after a link's fault gives up a node's reports (open)

- **Found by** an independent tester (a model), area: the fixes of the core. Script: `clean_stop_gives_up_reports`, which is not in the repository.
- **Symptom.** A replica's peer TCP is blocked, it emits challenge ACKs, and it gets SIGTERM before it is degraded, which takes 20 ms by default. 100 of 100 connections with a stray RST end, with ample room.
- **Cause,** from reading. The drain times out with unacknowledged reports, and the node announces a clean stop all the same.
- **Fix.** None was tried. It needs a heartbeat bit that says that a withdrawn node is also late. That bit would serve [stalled threads](withdrawn-nodes-crash-pins-nothing.md) too, if it told whether the node has a lease.
- **Test.** `StaleRowTest.ExpectedFailureAStopJustAfterAStallOfItsStreamsGivesUpANodesReports`.
