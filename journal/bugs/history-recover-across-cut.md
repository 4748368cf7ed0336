# A relayed `ftnat recover` took effect and reported failure

**Found by:** An independent tester (a model), who read the fix of k50 to k57.

**How it showed:** With the link between a and c cut and the newest state on c, the command on a exited with 1, although c was elected.

**Cause:** Success needed this node to follow the winner itself.

**Fix:** A heartbeat says whether its sender reaches its primary, and that counts if this node does not. The reply then names the winner, without the
position.

**Test:** `HistoryTest.ARecoveryWithOneLinkCutElectsTheNewestState` now requires success. The tester's script exits with 0.

**Cost:** None.
