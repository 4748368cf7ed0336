# A late request started a connection's idle time late (K12)

- **Found by** a model, in the review of loosened checks.
- **Symptom.** A pause or a cut delayed a request or a hint on its way to the primary, for any time. The connection then lived for 1.125 timeouts from the end of that fault.
- **Cause.** The primary knew only how long a request had been in its own queues, and hints never expired.
- **Fix.** A message of requests has the holder's estimate of the group time, which is never too early, in a header field that 0.5.0 leaves 0 and ignores. A tagged part would have added 44 bytes or more to every message.
  The primary discards what is over 750 ms old. That includes hints, whose packets had a whole timeout left, unless they shorten a deadline. So a late hint also no longer extends a connection of the next host with its slot.
- **Test.** `LateRequest.ARequestThatWasDelayedOnItsWayOpensNoConnection`, `AHintThatWasDelayedOnItsWayAddsNoIdleTime`. They replace the expected failure `WorkerTest.ALateRequestStartsTheIdleTimeLate`.
- **Cost.** None. A hint can still be late by up to 750 ms, plus what the estimate is ahead after an outage. Both the holder and the primary must be upgraded.
