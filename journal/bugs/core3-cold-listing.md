# A listing across two cold takeovers repeats and misses connections

**Found by** an independent tester (a model), area `core`.

**Symptom.** The reader of `ftnat connections` paused while the primary's role moved away and back. Of 40,000 unchanged connections, over 7,000 were listed twice and up
to 1,241 were missing, with exit code 0.

**Cause.** A listing resumes by slot. The deposed node applied a snapshot of its successor, which has other slots, and the listing checked only for a fetch of the whole state.

**Fix.** `SlotVersion` also counts the applied snapshots, and the listing fails when it changes. A single read that overlaps a snapshot is repeated.

**Test.** `OperationsColdStandby.AListingFailsIfASnapshotMayHaveMovedItsConnections`.

**Cost.** None.
