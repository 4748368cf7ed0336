# Two older disks replaced the state of a node that had run alone

**Found by:** An independent tester (a model), in the areas restart and operator.

**How it showed:** `replication.enabled` went to false and back by the documented stop, with no fault. 20,000 connections and a reload were
lost, 5,950 ports were bound again, and the status was `protected`.

**Cause:** Admission compared only incarnation numbers. A node that ran alone has none, so the two other clean disks confirmed each other,
and it fetched their older state.

**Fix:** A starting node's heartbeats carry a `StateSummary`: its history, its position and its last committed position. Every committed
batch was on two nodes, so two current states cover all committed history. A clean disk is not used while a reachable node shows history
that no trusted state covers (`Membership::explain_later_history`). The node waits rather than forgets its disk, since a peer's heartbeat
may only be late. Comparing the third node's whole position was rejected: the last node to stop has an uncommitted tail, so one corrupt
`clean-stop` would have kept the group down. Snapshots therefore store their committed position.

**Test:** `HistoryTest.RunningAloneIsARecoveryUnlessTheNodeStoppedAlone`,
`HistoryTest.AnUncommittedTailWithoutItsCleanStopDoesNotKeepTheGroupDown` and `SimulationHistories.KeepTheLastConfirmedReload`.

**Cost:** Format and peer protocol version 4. The change back to `enabled = true` needs one `ftnat recover`. A heartbeat has 16 bytes more,
and another 264 while a node starts or a recovery runs.
