# A clean stop dropped the frames that waited for slow disks

**Found by** an independent tester (a model), area core. Rank 3.

**Symptom.** With `wait_for_disk` and syncs of 140 ms, a stop of the primary lost 184 of 200 first packets, although the group was `protected`.

**Cause.** The drain ended after 400 ms, a limit meant for a group without a primary. A frame may be held for 750 ms.

**Fix.** While the node is or reaches a primary, the drain may last for the hold limit.

**Test.** Both cases of `StopDuringSyncTest.FramesThatWaitForDisksLeave` fail without the fix.
`stop_drops_frames_that_wait_for_disks` lost 184 packets in each of 4 stops before, and none in 8 after, nor in 4 with `--default`.

**Cost.** A stop whose drain cannot finish takes 350 ms longer.
