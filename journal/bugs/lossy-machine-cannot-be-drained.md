# A machine with a lossy peer link could not be drained

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** With 8% loss, `drain --wait 60` failed. A regression of [K18's fix](k18-lossy-link-is-protected.md).
- **Cause.** Such a link ends the protection, which a move needs.
- **Fix.** The member may move if its link is the only reason.
- **Test.** `FleetReportsTest.ADrainMovesOnlyTheMemberWhoseLinkIsLossy`.
- **Cost.** None.
