# A recovery with over 4 million allocations dropped their export

- **Found by** an independent tester (a model), area: disks, from reading.
- **Symptom.** [The list of the allocations in force](k97-recovery-undoes-exported-release.md) and every older due event left the queue at once. They were counted as dropped.
- **Cause.** The list is one batch, and the queue evicts whole batches, the oldest first.
- **Fix.** The newest branch's list does not count toward the capacity. It is still dropped, and counted, if 4 million other events become due before it is acknowledged.
- **Test.** `ExportQueue.TheAllocationsOfARecoveryMayExceedTheCapacity`, which fails without the fix. Not shown on real processes.
- **Cost.** 40 bytes for each allocation and collector beyond the queue's 160 MiB, until the list is settled.
