# K113: an overload of an earlier epoch refuses connections

**Found by** an independent tester (a model), area `review`.

**Symptom.** A primary handed over during an overload. When it got the role back 4 s later, it dropped 2 to 15 first packets as `overload`.

**Cause.** `RequestServer` updates its verdict after it has served the backlog, and kept the verdict and the detector between epochs.

**Fix.** `handle_epoch` resets them. It costs nothing.

**Test.** `WorkerTest.AnOverloadEndsWithItsEpoch` fails without the fix. The tester's script dropped nothing in 12 switchovers, and its control passes.
