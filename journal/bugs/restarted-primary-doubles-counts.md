# A restarted primary added traffic counts that it had logged before

**Found by** the simulator, seed 70043251: the log counted 294 packets, and 291 were emitted.

**Cause.** A replica missed the answers to three counts, fetched the state, and [repeated them](k122-counts-across-a-fetch.md). The primary that had logged them had meanwhile restarted with an empty
state, received the whole log, and won again. It skipped the batches of its former epoch, as it did for every epoch with its own index, since the requests that it received stand in for those.
But those were lost with its memory. It thus believed that it had read the whole log, found no number for the replica's worker, and accepted the counts. This is no regression of the fixes after 42677b9.

**Fix.** `RequestRelay` skips only the batches of the last epoch in which this process ran requests.

**Test.** `RestartedPrimaryCountTest.ThoseThatItsEarlierIncarnationLoggedAreNotRepeated` counts eight packets twice without the fix. The bug was not reproduced on real processes.

**Cost.** A restarted node reads its former epochs' batches like any others.

**A lead, from reading.** A primary answers refused duplicates too. If it fails after answering only the first of them, a successor that has fetched could take that number for the worker's last, and accept the rest.
