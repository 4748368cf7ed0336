# K15: a frame that never leaves is counted

**Found by** the manual, which admits it for the fence. An independent tester (a model), area `core`, showed it with `output_commit = "all"`: 240 packets in three cuts of the primary.

**Both are open.**

- The fence is at the far end, and tells the node nothing about single frames. A worker that finds its token old after the transmit cannot know whether it was paused before that or after it. Not counting
  then would lose the counts of emitted packets.
- With `"all"` the count is sent before the frame may leave, and stays if the frame then expires. A crash between the two always leaves it. For a node that survives, a negative count would correct it.
  That needs a new kind of entry in the stored log, and counters that can decrease. It was not built.

`fenced_frame_is_counted` and `WorkerTest.AnExpiredFrameIsNotCounted` are the expected failures.
