# K140: a stalled thread holds a lock that the takeover needs

**Found by** an independent tester (a model), area `fixes of packets`.

**Symptom.** A cold replica's `replay` thread was stalled on its return from its idle wait. The group stayed `protected`. After SIGTERM or SIGKILL to the primary,
all traffic stopped for the rest of the run.

**Cause.** The thread held the mutex of its `Event`. At the takeover the link thread woke it, blocked on that mutex and sent no more heartbeats, so the third node had no
quorum. Before that, nothing used the thread or the mutex, so nothing noticed the stall.

**Fix.**

| Change | Test |
| --- | --- |
| `Event` is one futex word, with no lock | `StalledThread.AWaiterNeverBlocksTheSignalOfItsEvent` |
| A cold replica whose replay uses no CPU time for `worker_stall_timeout_ms` has a fault. That covers each holder of the step mutex, which replay takes every 10 ms | `LatentStallTest.AColdReplicaWithStalledReplayIsNoProtection` |
| The other short locks of the link thread and of a promotion are each a `WatchedMutex`: those of the connector, the logger, the policy, the staged rules, the history and the fetcher. The link thread tries them every 20 ms, and one that stays locked is a fault | `StalledThread.TheHolderOfAWatchedMutexIsDetected` |

Locks inside the C library, such as the allocator's, are not watched.

**Cost.** Seven uncontended locks every 20 ms, and on a cold replica one `clock_gettime` for each heartbeat.
