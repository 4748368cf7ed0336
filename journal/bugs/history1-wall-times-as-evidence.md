# A missing or irrelevant wall time let an older state win

**Found by:** An independent tester (a model), who read the fix of k50 to k57.

**How it showed:** `ftnat recover` exited with 0 and lost up to 10,102 connections: with two foreign disks beside a running primary, with an
old run without replication beside two disks whose `clean-stop` was used up, and with an earlier group's disks at the upgrade.

**Cause:** A group was outvoted if it had started before the others' last change, which holds for any long-lived group. And the time of the
last change was only in `clean-stop`, while 0, for unknown, counted as early.

**Fix:** A state is outvoted only if it is known to have last changed earlier, and never if a voter has it. Snapshots store that time. A
migration takes it from the log, or from the start of the audit branch.

**Test:** `HistoryTest.TwoForeignDisksDoNotOutvoteAStateThatChangedLater`.

**Cost:** 8 bytes in a snapshot. A foreign disk that changed after this group's stop needs the operator.
