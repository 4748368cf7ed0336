# A restart of the collector's host lost 60 s of events

- **Found by** an independent tester (a model), area: fixes of the operator's tools.
- **Symptom.** 100 of 100 allocations were missing. A regression of [the fix for a hung collector](hung-collector-loses-events.md).
- **Cause.** A prompt RST counted as a server's abortive close, but a restarted host answers alike.
- **Fix.** Only the second prompt RST in a row counts. The first repeats everything.
- **Test.** `CollectorSenderTest.NothingIsSettledBeforeTheCollectorHasReadIt`.
- **Cost.** None.
