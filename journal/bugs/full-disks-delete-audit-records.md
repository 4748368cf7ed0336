# Full disks deleted synced audit records

- **Found by** an independent tester (a model), reviewing the fixes for full disks.
- **Symptom.** Three disks filled, traffic went on, and all nodes crashed. Every connection survived, but 40 of 60 had no holder in any trail, even with `wait_for_disk`.
- **Cause.** A regression. On a full disk a snapshot now replaces the log without waiting for the trail, whose records were then only in memory. The audit reserve was used only at a stop.
- **Fix.** Each failed round of writes puts the waiting records into the reserve, before it counts the error that ends a snapshot's wait. A quarter of the reserve stays free for a stop.
- **Test.** `AuditLimits.RecordsThatAFullDiskRefusesSurviveACrash`.
- **Cost.** None while the disk works.
- **Remains.** Once the reserve is full too (390,000 to 3.5 million records), further records are only in memory. A crash of all three nodes then leaves a gap, and lookups are uncertain.
  `AuditLimits.ExpectedFailureACrashLosesTheRecordsThatExceedTheReserve` shows it.

## Why the rest has no fix

While all disks are full, the nodes have a fixed number of durable bytes. Each further allocation adds a subscriber, a block and a time, which a lookup must tell from every other possibility.
So for any reserve, two long enough runs leave the same bytes and need different answers. A crash of all three nodes leaves only those bytes. That leaves these choices:

| Choice | Result |
| --- | --- |
| A larger reserve, or shorter records | Moves the limit. The reserve already grows with the trail to 144 MiB, which is all that can wait in memory |
| Removing the oldest files | Loses records within the retention period, and with no crash |
| Refusing allocations | Breaks the promise that full disks do not stop service. A disk fills on all three nodes at once, since they write the same records, so this would turn a common fault into an outage. It would guard only against a crash of all nodes on top of it |
| Kept: a gap | No answer is wrong. The test checks that a lookup in the gap is uncertain |

No code was changed for this case.
