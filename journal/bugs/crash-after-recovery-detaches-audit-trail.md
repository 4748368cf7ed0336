# A crash just after a recovery detached the earlier audit trail

- **Found by** an independent tester (a model), area: recovery. Script: `open-recovery/crash_after_recovery_detaches_audit_trail`.
- **Symptom.** The recovery's primary failed before its disk had the first batch. On all nodes, `lookup` then found no holder of any earlier block, and was uncertain.
- **Cause.** Only the primary knew the parent of the new branch. Its snapshot carried that ID, but the receiver took it only together with a held batch.
- **Fix.** The receiver also takes it if the sender's cursor ends at the snapshot's position. A trail that is already detached stays so: attaching it to the latest branch with that batch index would give certain and wrong answers if the real parent's files were missing.
- **Test.** `AuditCursor.ASnapshotAtARecoverysOriginNamesTheParentBranch`.
- **Cost.** None.
