# `lookup` repeated its warnings

**Found by** an independent tester (a model), area: the fixes of starts and lookups. Rank 3, and a regression of a8173a7.

**Symptom.** An uncertain answer from two directories had a warning twice.

**Cause.** Merging two groups' answers removed duplicate holdings, but not duplicate warnings.

**Fix.** It removes both.

**Test.** `LookupWithoutFleet.AWarningOfTwoGroupsAppearsOnce`.
