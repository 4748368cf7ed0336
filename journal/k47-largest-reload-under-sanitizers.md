# K47: the largest reload stalls the primary under sanitizers

**Found** in CI; see [flaky tests](flaky-tests.md) and [sanitizers](sanitizers.md).

**Symptom.** A reload of the largest rule set stops the primary for 400 to 700 ms under TSan, and its link thread under ASan. The release build loses no packet in the same test.

**Cause.** Unconfirmed. Both sanitizers probably stop other threads while they free the parsed file.

**Fix.** None. The allowances are narrower: only `OperationsLargePolicy` has ASan's small quarantine, only TSan has the longer timeout, and TSan runs the full reload under load again.

**Test.** None asserts the stall, which depends on timing.
