# Full disks deleted synced audit records

- **Found by** an independent tester (a model), reviewing the fixes for full disks.
- **Symptom.** Three disks filled, traffic went on, and all nodes crashed. Every connection survived, but 40 of 60 had no holder in any trail, even with `wait_for_disk`.
- **Cause.** A regression. On a full disk a snapshot now replaces the log without waiting for the trail, whose records were then only in memory. The audit reserve was used only at a stop.
- **Fix.** Each failed round of writes puts the waiting records into the reserve, before it counts the error that ends a snapshot's wait. A quarter of the reserve stays free for a stop.
- **Test.** `AuditLimits.RecordsThatAFullDiskRefusesSurviveACrash`.
- **Cost.** None while the disk works.
- **Remains.** Once the reserve is full too (390,000 to 3.5 million records), further records are only in memory. A crash of all three nodes then leaves a gap, and lookups are uncertain.
  `AuditLimits.ExpectedFailureACrashLosesTheRecordsThatExceedTheReserve` shows it. Only refusing new connections would avoid it, and full disks must not stop service.
