# Two clean disks did not resume after their shared witness had lost its disk

**Found by** an independent tester (a model), area core. Rank 2; a regression of the [wait for the fence](k04-resume-from-backups.md).

**Symptom.** Node b was paused while a stopped, so both named c as their witness. After a clean stop of all three, c lost its disk and the fence was new. The group then waited for `ftnat recover`.

**Cause.** Without the witness's memory, a needs b's clean disk as evidence. While a waited 100 ms for the fence, b was admitted, and so no longer announced that disk.

**Fix.** A node remembers which process of each peer has announced a clean disk, and accepts that process as evidence once it is a voter.

**Rejected.** Accepting any voter that knows the saved incarnation. One that kept running while it was cut off may have missed [a whole run](../restart-with-one-peer.md#a-witness-that-has-lost-its-memory).

**Test.** `HistoryTest.TwoCleanDisksResumeWithoutTheDiskOfTheirSharedWitness` fails without the fix. The tester's script passes.
So did one simulated sweep of 6,048 restarts: each order of stops and of starts, with paused peers, an empty or a stale disk, and a new fence.

**Cost.** None.
