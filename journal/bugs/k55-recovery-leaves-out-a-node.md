# A recovery left out a node that it reached

**Found by:** An independent tester (a model), in the areas restart and leads.

**How it showed:** With one link cut, an older state won, and 8 to 19 connections were lost. A node that was still loading was left out
without a word, and up to 672 were lost.

**Cause:** Only the candidate compared its peers. A node sent nothing until it had loaded its state.

**Fix:** The node with the command, the candidate and the voter all apply `find_recovery_sources`, and the request is relayed across a cut
link. A loading node sends notices. The command waits 20 s for it and then refuses, and it names each node that took no part.

**Test:** `HistoryTest.ARecoveryWithOneLinkCutElectsTheNewestState`, `HistoryTest.ARecoveryWaitsForANodeThatLoadsItsState`.

**Cost:** One thread while the state loads.
