# With `wait_for_disk`, a group with one slow disk is `protected`

**Found by** an independent tester (a model), area `core`.

**Symptom.** With syncs of 220 ms on one node, the status was `protected`. After another node's clean stop, first packets were dropped as `hold_timeout`.

**Cause.** A disk counted as current up to a lag of 500 ms plus `disk_sync_interval_ms`. With `wait_for_disk` that interval does not apply, and a connection without a reserved
port waits for the lag twice within its 750 ms: for its port, and for its answer.

**Fix.** In that mode a lag of 350 ms makes the group `degraded`. Skipping the first wait was rejected: the nodes' settings differ during a rolling restart,
and a node that does not wait for the disks would then use an unsynced port.

**Test.** `DurabilityTest.WaitForDiskReportsADiskWhoseLagDoesNotFitTheHoldLimitTwice`. The tester's script now ends at its wait for `protected`, with the disk named in the status.

**Cost.** None.
