# K17: a burst does not equal its packets one at a time

**Found by** the project's [property test](../burst-conformance.md), which was then changed to end a flow's burst at each change of its TCP state.

**Symptom and cause.** A steady segment was judged on arrival, before the held segments ahead of it had changed the row. So an ACK behind a held RST left after that RST without undoing it.

**Fix.** Such a verdict is provisional.

| The steady segment | What happens |
| --- | --- |
| Follows a request of its own burst | It becomes a request too, in the same message |
| Is followed by a segment that needs the primary | It becomes a request first, so the primary sees the flow's order |
| Reaches the head of its flow | It is judged again, and recorded for the `SegmentVerifier` |

Making every frame behind a held one a request would be simpler, but a fast flow would then never return to the fast path. The first attempt had only the last two rules. It failed all 12 seeds,
since the choice of a port depends on how many records its subscriber has had.

**Tests.** `BurstProperty` has lost that exception, and has its gaps of 2 ms and more again. It fails without the fix, and so does `WorkerTest.ASteadySegmentBehindAHeldResetTakesEffectInOrder`.
The property's other exceptions concern the order among different flows or directions, which is not promised.

**Cost.** A second look-up for each steady frame that waited, and a request for those in a burst with a FIN, a RST or a late watermark step.
