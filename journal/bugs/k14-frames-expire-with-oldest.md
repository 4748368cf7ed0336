# K14: ready frames expire with their oldest

**Found by** the project's notes.

**Symptom.** Packets that were 330 ms old were dropped as `hold_timeout`, because one in the same step reached the hold limit before the transmit.

**Cause.** The `OutputQueue` kept one arrival time for all of its frames.

**Fix.** It keeps one for each run of frames that arrived together, and removes only the expired frames, with their counts.

**Test.** `WorkerTest.AReadyFrameDoesNotExpireWithAnOlderOne` fails without the fix in both output commit modes. The script that showed the bug passed its 40 rounds.

**Cost.** A 16-byte store for each held frame, and for each group of 64 steady ones.
