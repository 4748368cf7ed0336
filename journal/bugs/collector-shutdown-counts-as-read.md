# A hung collector's `shutdown()` counted as read

- **Found by** an independent tester (a model), area: connectors.
- **Symptom.** 0 of 32 allocations arrived, with no error.
- **Cause.** `shutdown()` sends a FIN despite unread data.
- **First fix.** A close that took over 5 s counted as a failure, unless the previous one was late too. That exception kept a
  [slow collector](slow-collector-never-settles.md) from getting one burst for ever, but two consecutive hangs still lost the events.
- **Fix.** Only a prompt close counts as read. After a late one, the next connection lasts eight times as long, up to an hour. A slow collector has
  caught up by then, and closes promptly. A handler that hangs as long as before closes first, which is a failure.
- **Not chosen.** A factor of two: a collector that new events keep more than half busy would never catch up with the repetitions.
  Repeating in ever smaller parts: a batch cannot be split, and a collector that always closes late would get no new event.
- **Tests.** `CollectorSenderTest.ABatchStaysDueThroughConsecutiveHangs`, `ASlowCollectorGetsABatchTwice` and `ACollectorThatAlwaysClosesLateGetsEverFewerRepetitions`.
  They replace `LateClosesRepeatABatchOnce`, which asserted the exception. All of `CollectorSenderTest` now steps the sender with a `ManualClock`.
- **Cost.** After a late close, events settle up to an hour later, so a takeover repeats more, and another hang counts as an error that much later. A collector that always takes over 5 s to close
  never settles anything, like one that never closes: it gets up to 4 million events again each hour, and counts as failing.
- **Remains.** A hang that ends within those 5 s. Once both ends have sent a FIN, no RST reports the unread data, so the sender sees the same segments as from a
  collector that has read it (`CollectorSenderTest.ExpectedFailureAHangThatEndsRightAfterTheShutdownCountsAsRead`).
- **Checked.** On real processes, a collector whose handlers hang twice for 70 s got 0 of 32 allocations at 9aa123f, and 32 with the fix. The first and the third test fail if a second late close counts as read.
  A collector that read 40 events a second got a burst of 3,000 twice, and nothing else twice after that. A fast one got no duplicate.
