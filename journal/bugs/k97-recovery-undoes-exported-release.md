# After a recovery, blocks were in use whose last exported event was their release

- **Found by** an independent tester (a model), area: audit trail.
- **Symptom.** After a crash of all nodes with `disk_sync_interval_ms = 100`, 29 to 35 of 3,000 packets left from blocks that the collectors had as released.
- **Cause.** A release is exported at its commit. The recovery lost it, and nothing exported the block again.
- **Fix.** The winner lists the allocated blocks and static mappings while its rows are at rest, and exports them with the recovery's time. They are batch 0 of
  the new branch, so its peers copy them like any due batch.
- **Not chosen.** Exporting a release only once it is synced: a recovery can also lose synced batches, if their disks take no part.
- **Test.** `OperationsSyslog.ARecoveryExportsEveryAllocationInForceAgain`.
- **Cost.** With a collector, a recovery scans the blocks once more, and exports one event for each allocated block.
- **A second find** (an independent tester, a model, reviewing this fix): a clean stop saved only the oldest 262,144 events and so lost this list. It now saves all of them, up to
  192 MiB for each unreachable collector (`ExportDelivery.AStopSavesTheAllocationsOfARecoveryBehindALongBacklog`).
- **If the winner crashes** before a peer has copied the list, its successor lacks batch 0 of the branch, and makes the list itself
  (`EventRecorder.ASuccessorExportsTheAllocationsThatARecoverysWinnerDidNot`). Only that takeover scans the blocks.
