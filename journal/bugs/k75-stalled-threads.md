# K75: one stalled thread stops all traffic

**Found by** two independent testers (models), areas `linux` and `review`.

**Symptom.** With one thread stopped, no packet left for as long as the test ran, while the node stayed `healthy` and the group `protected`.

| Thread | Cause | Fix | Test |
| --- | --- | --- | --- |
| `operator`, in a reload's worker pause | A paused worker went on counting steps | After 250 ms of any `WorkerPause` it stops counting, so the node gives up its traffic and role | `WorkerTest.OnlyALongPauseCountsAsAStall` |
| A replay helper of an election's winner | Progress was the first replay thread's CPU time, and that thread spun while it waited | Time in a `SpinWait` is no progress, whichever lock or lane it waits for. Finished lanes are | `ThreadPool.WaitingForAStalledThreadIsNoProgress` |
| `attachment` | Nothing watched it, and it ran the probe timers itself | A stalled ARP thread is a path fault, a stalled route announcer also ends BFD, and a stalled route reader degrades the node | `XdpPortTest.AStalledArpThreadIsAPathFault`, `tests/real_clients/test_stalled_threads.py` |

Counting only applied records as progress was rejected. A promotion also undoes rows, decodes a policy and starts a quarantine, and each uncounted step of 500 ms would
have deposed every winner in turn.

**Cost.** A few instructions for each step of a worker or task.
