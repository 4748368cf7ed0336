# The first primary's crash needed a recovery if only one replica was fetching

**Found by** an independent tester (a model), area core. Rank 3.

**Symptom.** After a clean stop, the first primary crashed while the replica with the longer log fetched, and before the other had begun. There was no service after 20 s.

**Cause.** A replica [loaded its disk again](throttled-node-blocks-a-start.md) only if its peer had no state. This peer had one, but its log was too short to get the replica's vote.

**Fix.** The peer's state matters only if the two positions are equal.

**Test.** `RestartTest.TheGroupResumesIfTheFirstPrimaryCrashesBeforeTheShortestLogIsDiscarded` fails without the fix. `late_node_blocks_resumption` passed in its one run, with every flow.

**Cost.** The same as when both replicas fetch: a second load, and the first primary's uncommitted batches.
