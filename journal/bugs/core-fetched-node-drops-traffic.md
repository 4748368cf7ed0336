# With `wait_for_disk`, a node that has fetched takes the traffic and drops it

**Found by** an independent tester (a model), area `core`.

**Symptom.** Two disks were read-only, and one of those nodes restarted. It became the primary, `healthy`, and dropped every packet. With one failed disk and one slow one, that lasted 2.3 s.

**Cause.** Fetched rows carry the snapshot's batch, which was not on two disks, so none was readable. A worker that passes nothing has no late
counts, so the node looked healthier than the two that worked.

**Fix.** A node has a fault while the batch at which it loaded its rows is committed but not released. It is then withdrawn, and no target for a handover.
The first version needed a later commit too, and so attracted the traffic until the next idle batch, for 92 ms.

**Test.** `DurabilityTest.WaitForDiskWithdrawsANodeUntilItsFetchedStateIsDurable`.

**Cost.** None.
