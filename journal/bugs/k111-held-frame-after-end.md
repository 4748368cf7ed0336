# K111: a held frame leaves after `connections --end` has returned

**Found by** an independent tester (a model), area `review`.

**Symptom.** A replica was cut off for 700 ms. A segment that waited there behind a FIN left 218 to 250 ms after the command had returned.

**Cause.** The command outwaits the read lease, but a verdict outlived its lease by up to the hold limit. That was true of a local verdict behind a held frame, of the
primary's answer, of a translated frame that waited for its count or for a new lease, and of a packet that waited to be fragmented.

**Fix.** A verdict is valid until the end of the lease under which its frame arrived. The worker keeps the earliest such time of its `OutputQueue`, and transmits nothing after it.
`renew_verdicts` then parses the translated frames, and drops those whose connection is terminated. Making the command wait 1.25 s would have been simpler, but it promises 500 ms.

ICMP errors are not checked. Later fragments [have a check of their own](connectors8-fragments-after-end.md).

**Test.** `WorkerTest.AFrameThatOutlastsItsLeaseDoesNotLeaveAfterATermination` fails without the fix in both output commit modes. The tester's script and its control pass.

The new check nearly implies the lease check before a transmit, so the mutant `emit_without_lease_check` removes both. `WorkerTest.DoesNotTransmitAfterItsLeaseIsRevoked` covers the case that only the latter catches.

**Cost.** One comparison for each burst. With `output_commit = "all"`, one look-up for each waiting frame every 485 ms.
