# Two simulated tests passed only on some schedules

**Found by:** The project's tests, when another choice of port blocks changed their random draws. Neither test was changed.

| Test | Cause | Fix | Failures on 30 schedules, afterward |
| --- | --- | --- | --- |
| `HistoryTest.ARecoveryLoadsTheNewerDiskOfAFetchingNode` | By reading: a node could begin to load its disk before its next heartbeat announced that | It sends that heartbeat at once | 0 |
| `PeerLinkTest.ALinkThatLosesOnlyFullPacketsIsNoProtection` | The replicas send each other few full packets, so four lossy samples could take seconds | After a retransmission they probe every 4 ms for 200 ms, until the link counts as lossy | 6 |

The second detection remains a matter of chance within the test's one second, since it needs a first loss. The test [now counts from that loss](lossy-peer-link-test.md).

**Cost:** Up to 50 more full packets after a retransmission between the replicas, one at a time.
