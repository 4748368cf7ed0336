# A survivor drops held fragments that it must split (open)

**Found by** an independent tester (a model), area core. Rank 3. It showed at 9aa123f too.

**Symptom.** On a ring, 3,000 flows each sent a datagram of two 1,400-byte fragments, the last one first, toward an MTU of 576, during a takeover of 300 ms. The survivor lost 2,100 to 4,200 of the 6,000 fragments,
as `no_buffer` and `hold_timeout`. Without the crash it lost none.

**Cause,** from reading. Each held first fragment adds two entries to the Translator's queue of 4,096, and each entry needs three of the ring's 128 buffers. `release_frames` does not wait for that queue, so it overflows,
and what it does emit can exceed the hold limit.

**No fix.** Waiting for the queue would hold up every other flow behind such streams, which was K117. Only that was considered, and it was not tried.

**Test.** `tests/known_bugs/held_fragments_exhaust_buffers`, an expected failure.
