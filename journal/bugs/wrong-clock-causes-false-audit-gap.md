# Retention reported an audit gap after a recovery with one wrong clock

- **Found by** an independent tester (a model), area: operator's tools.
- **Symptom.** All nodes crashed, and two recovered with a primary whose wall clock was an hour behind. Once retention had passed that time, both nodes with a right clock reported a gap, in 4 of 4 runs. Lookups stayed certain and right.
- **Cause.** `is_replaced_by` adds the clock error to a span of another branch than the baseline's. So that span outlasts its predecessor, and `count_gaps` added the error too.
- **Fix.** A predecessor that may have expired, by the earliest possible time, is no gap. Lookups do not use that count.
- **Test.** `AuditCertainty.AnInexactSpanThatOutlastsItsPredecessorIsNoGap`, and `tests/known_bugs/wrong_clock_causes_false_audit_gap`.
- **Cost.** None.
