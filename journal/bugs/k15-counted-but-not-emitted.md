# K15: a frame that never leaves is counted

**Found by** the manual, which admits it for the fence. An independent tester (a model), area `core`, showed it with `output_commit = "all"`: 240 packets in three cuts of the primary.

**Fixed: counts that are repeated.** A node that was cut off sent its unanswered counts to the next primary, also those of frames that had expired or that a fetch had dropped. It now repeats such messages without
their entries. The two `EarlyTrafficCountTest`s count 20 and 45 packets too many without the fix, and none with it. It costs nothing.

**Open.**

- The fence is at the far end, and tells the node nothing about single frames. A worker that finds its token old after the transmit cannot know whether it was paused before that or after it. Not counting
  then would lose the counts of emitted packets. The two executions look the same to the node, so behind a switch or a router no fix exists.
- With `"all"` a count that has reached the log stays if its frame then expires. A simulated replica's cut still added 2 or 3, probably from messages that its connection delivered late. A crash between the two always leaves it. For a node that survives, a negative count would correct it.
  That needs a new kind of entry in the stored log, and counters that can decrease. It was not built.

`fenced_frame_is_counted` and `WorkerTest.AnExpiredFrameIsNotCounted` are the expected failures.
