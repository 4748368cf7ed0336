# A start with a smaller table dropped the log's audit records

**Found by** an independent tester (a model), area operator tools. Rank 1. 0.3.0 has it too.

**Symptom.** All nodes lost power, and started with a lower `max_connections` that still fitted. Every connection survived, but each trail kept a gap, and 2 to 4 of 40 live ports had no allocation on record.
Records that waited in a retained state were lost in the same way, with no crash.

**Cause.** The log is replayed into a temporary state of the saved size. The recorder took the group's identity from the real state, which had no policy yet, and the trail discards batches that have no group.

**Fix.** The loader passes the state that it loads into to the batch visitor. A retained state's records are also kept if its connections do not fit.

**Test.** `SmallerTable.TheAuditRecordsOfTheLogAreRestored` keeps 0 of 24 events without the fix. Both of the tester's scripts pass.

**Cost.** None.
