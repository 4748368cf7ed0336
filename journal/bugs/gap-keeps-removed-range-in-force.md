# A gap kept a removed port range in force

- **Found by** an independent tester (a model), area: audit. Script: `open-audit/gap_keeps_removed_range_in_force`.
- **Symptom.** A forward of ten ports or a static address was removed in a gap of the trail. `lookup` later named its subscriber for another one's port, with exit code 0.
- **Cause.** Any later record of the port counted as settling the answer, but only a record of the same range ends a holding.
- **Fix.** No answer is certain that names a holding from before a gap. Such a forward no longer hides the block around it, so the uncertain answer has the real holder too. Ending the holding at the other range's record was rejected: it is right only if two ranges never overlap, which the records do not show. Without `group.json`, every port counts as one that may have had a forward.
- **Test.** `AuditCertainty.NoDamagedMissingOrSkewedFileGivesACertainWrongAnswer`, a property over overlapping ranges.
- **Cost.** Those ports stay uncertain until a peer fills the gap or the same range is allocated again.
