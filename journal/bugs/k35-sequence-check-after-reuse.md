# K35: a reused 5-tuple accepts any sequence number

**Found by** the manual, which admitted it.

**Symptom and cause.** Data and RSTs 2^31 outside the window passed for the life of a reopened row. The row cannot tell a delayed segment of the old connection from the new one's, so it stopped checking.

**Fix.** A free flag of the row says that its watermarks are trusted again.

- A reopening sets it if the new ISN is outside the old connection's numbers. Any doubt clears it, as before.
- A refresh by a segment with both numbers in their windows sets it. A re-anchoring restarts the timer, so that is at least an eighth of a timeout later: 930 s by default.

The first attempt dropped an acceptable segment in about 1 of 30,000 seeds of the endpoint model. In the eight that I read, an old ACK from just before the new ISN completed the handshake. Such an ACK is now a doubt.

**Tests.** `Tcp.AReusedTupleHasTheSequenceCheck` and `TheSequenceCheckResumesAnEighthOfATimeoutAfterAReanchoring` fail without the fix. `ClientsAckSelectsAmongSynAcks` now expects the check after a repeated SYN.
Seeds 0 to 999,999 of the endpoint model pass, with and without stale readers.

**What remains.** While there is a doubt, nothing is dropped for its numbers, since that could stall the real connection. Only the subscriber's own segments cause a doubt.
