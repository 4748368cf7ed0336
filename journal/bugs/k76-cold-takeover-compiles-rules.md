# K76: a cold takeover compiles rules, and 64 workers leave replay one thread

**Found by** two independent testers (models), areas `stress` and `review`.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After 24 reloads, the crash of a `protected` group's primary stopped all packets for 1.3 to 2 s | The replay lag counted only bytes, and each pending policy was compiled in the takeover | A policy batch makes an increment due at once. Until it is applied, 8 MiB of policies and rules count as excessive lag | `SnapshotTransferTest.FetchesAnIncrementAtOnceAfterAReload`, `OperatorTaskTest.RulesThatAColdTakeoverWouldCompileCountAsReplayLag` |
| A winner that compiled for 600 ms was replaced after 500 ms | Its replay thread slept, which is no progress | It polls, and so shows progress for as long as the compiling thread uses CPU time | `ColdReplayTest.WaitingForARunningCompilationIsProgress` |
| With 64 workers no helper ran a lane | 65 writers made a shift count negative | At most 64 threads have an index | `ThreadPool.SharesItsTasksAboveSixtyFourThreads` |

The first tester's script now measures 28 ms.

**Cost.** One more increment for each reload. With cold standbys, a reload of over 8 MiB of rules makes the group `degraded` until the replicas have compiled them.
