# Retention reports an audit gap after a recovery with one wrong clock

**Found by** an independent tester (a model), operator's tools. Rank 3. **Open.**

**Symptom.** All nodes crashed, and two recovered with a primary whose wall clock was an hour behind. Once retention had passed that time, both nodes with
a right clock reported a gap, on which `FtnatAuditIncomplete` fires. That showed in 4 of 4 runs, and with right clocks in 0 of 2. Lookups of later times stayed certain and right.

**Cause**, from reading. `is_replaced_by` adds the clock error to a span of another branch than the baseline's. A span that a baseline of its own branch had replaced
therefore counts as missing under the next branch's baseline. The backfill copies it again from the node that has not folded it, and `count_gaps` finds no predecessor.

**Test.** `tests/known_bugs/wrong_clock_causes_false_audit_gap`.
