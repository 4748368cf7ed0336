# After a start without replication, lookups were certain and wrong

**Found by:** An independent tester (a model), in the areas audit and operator.

**How it showed:** After a survivor or a crashed node started alone, up to 275 of 700 lookups named another subscriber or nobody, and
claimed to be certain.

**Cause:** A recovery was inferred from a gap of 1,000 epochs, which such a start did not have.

**Fix:** A start without replication is a recorded recovery, unless the state is from that node's own clean stop without replication.

**Test:** `HistoryTest.RunningAloneIsARecoveryUnlessTheNodeStoppedAlone`.

**Cost:** Each such start has a recovery quarantine.
