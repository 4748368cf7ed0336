# Another group's trail made `lookup` certain that nobody held a port

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** A machine moved between two running groups with its `audit/`, which became an archive on every node. For the second of a power loss, 20 of 20 lookups were then certain of "no subscriber" for used ports.
  For a quiet second, 20 of 20 went from certain to uncertain.
- **Cause.** `combine_answers` assumed that all groups of a directory served one pool in turn. The foreign group had no holder and no doubt, so its answer ranked first.
- **Fix.** Two groups are concurrent if any of their spans overlap in time. A group's "no subscriber" is discarded if another group is uncertain, and is either concurrent and may have served then, or has a gap at that time.
  It contradicts no proven holder of a concurrent group unless it has a record of the address. Then, or with unmeasured clocks, a wrong clock is as likely, and the answer is uncertain.
- **Tests.** The four `AuditUnrelatedArchive` tests fail without the fix. The tester's script gets the same answers before and after the move.
- **Cost.** With archives, a lookup sorts all spans once. "No subscriber" for an archive's time is uncertain while a later group's trail lacks its start.
- **Regressions,** found by another independent tester (a model). Both made a right "no subscriber" uncertain. A baseline made a backup's two copies of one group seem concurrent; now trails that share a branch never are.
  And the end of the unrelated archive put the group's own earlier archive in doubt; now an ended archive counts only if it has the address.
  See `AuditTest.ABackupsPartialCopyOfAnArchivePutsItInNoDoubt` and `AuditUnrelatedArchive.ItsEndPutsNoOtherArchiveInDoubt`.
