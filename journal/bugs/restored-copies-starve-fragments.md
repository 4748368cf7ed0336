# After a takeover, a survivor dropped held packets that it had to fragment

**Found by** an independent tester (a model), area `core`.

**Symptom.** A replica held one packet above the outside MTU for each of 9,000 flows, and dropped 2,472 to 3,401 of them as `no_buffer` after the takeover.

**Cause.** In each burst, the frames of [the hold queue's overflow](k117-held-streams.md#a-slow-switchover) took all of the port's free buffers. None was left for their fragments, so the
`Translator`'s queue of 4,096 packets overflowed.

**Fix.** While that queue is over half full, it gets the buffers first. The tester proposed that it always does. That was not built, since a stream of oversized packets could then starve the overflow.

**Test.** `OverflowRelease.CopiesLeaveBuffersForTheFragmentsOfEarlierOnes` fails without the fix. The tester's script lost nothing in three runs.

**Cost.** By reading, if over 2,048 flows keep that queue so full for 100 ms, the overflow's frames are dropped instead of their packets.
