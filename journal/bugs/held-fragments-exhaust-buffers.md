# A survivor dropped held fragments that it had to split

**Found by** an independent tester (a model), area core. Rank 3. It showed at 9aa123f too.

**Symptom.** On a ring, 3,000 flows each sent a datagram of two 1,400-byte fragments, the last one first, toward an MTU of 576, during a takeover of 300 ms. The survivor lost 2,100 to 4,200 of the 6,000 fragments,
as `no_buffer` and `hold_timeout`. Without the crash it lost none.

**Cause.** Each held first fragment adds two entries to the Translator's queue of 4,096, and each entry needs three of the ring's 128 buffers. `release_frames` did not wait for that queue, so it overflowed.

The `hold_timeout` drops were the harness's. The ring's network end polls a lane that has none of its buffers in every 16th call, and `promise_wire` sleeps 0.3 ms between calls. So it took only 128 frames in 6 ms.

**Fix.** Once the queue is three quarters full, a held frame that may add to it is deferred. It stays in the hold queue, as the first of its flow, and becomes releasable again when there is room.
So no other flow waits, as it would if the release simply stopped (K117).

**Test.** `OverflowRelease.FragmentsThatMustBeSplitWaitForRoomInTheTranslator` emits 16,832 of 24,000 pieces without the fix. It replaces the tester's script, which lost these counts of its 6,000 fragments:

| Network end | At deeb0308 | With the fix |
| --- | --- | --- |
| Unchanged | 2,183 to 3,160, in 3 runs | 0, 258 and 259, all as `hold_timeout` |
| Patched to poll every lane in each call | 539 to 1,306, in 5 runs | 0 in 5 runs |

**Cost.** One more comparison for each held frame. A steady packet has none.
