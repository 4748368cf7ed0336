# The generator's pauses added up while a queue was full

**Found** by repeating `TrafficRunTest.RetriesAtAFullQueueDoNotHoldTheScheduleBack` on a busy machine. The overload of `System.group_failures` failed with the same message.

**How it showed.** "The generator fell behind", by 180 to 860 ms, although no single wait for a CPU was that long.

**Cause.** After a pause, the generator lets its backlog wait for a full queue for as long as the pause took. That allowance shrank only with the lag. While the queue stayed full
the lag never shrank, so every pause of 5 ms was added to it. The lag at a full queue was also 80 ms by design, and the run failed at 100 ms after the period's end.

**Fix.** The allowance ends once it is used up. After the period's end the lag is limited to 40 ms.

**Test.** That test, with its process stopped for 30 of every 150 ms: 8 of 8 runs failed before, and none of 8 after.

**Cost.** None.
