# A running node went on writing to directories that a copy had replaced

- **Found by** an independent tester (a model), area: operator.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With `wait_for_disk`, a crash of all nodes lost 20,040 of 22,234 connections | A real node's `MemoryOverlay` did not forward the check of [K60](k60-state-replaced-by-copy.md) | It does | `OperationsReplacedDirectory.TheStateIsWrittenAgain` |
| 200 of 200 allocations were in no trail, while the group was `protected` | The writer checked only that the journal's name exists | It compares the device, inode and size. A mismatch starts a new journal and a backfill | `OperationsReplacedDirectory.TheAuditTrailContinuesInTheCopy` |
| No command reached the node | The same, for `admin.sock` | It compares the device and inode | `AdminServerTest.ListensAgainAfterACopyHasReplacedItsSocketFile` |

- **Cost.** Five more system calls for each write of the trail.
- **Checked.** The first two tests fail with b039deb's program, and the third with the old check. The tester's three scripts pass at 9aa123f: 0 of 22,243 connections are lost, and 200 of 200 lookups are certain.
