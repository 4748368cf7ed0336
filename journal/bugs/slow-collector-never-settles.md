# A slow collector got one burst again and again

- **Found by** an independent tester (a model), area: fixes of the operator's tools.
- **Symptom.** 26,366 events for 12,000 after 215 s. A regression of [the fix for a hung collector](hung-collector-loses-events.md).
- **Cause.** A close that took over 30 s counted as a failure.
- **Fix.** The old connection stays until the collector ends it, and the new one carries on meanwhile. The wait counts as an error every 30 s.
- **Test.** `CollectorSenderTest.ASlowCollectorGetsABatchTwice`. A late close now [causes one repetition](collector-shutdown-counts-as-read.md).
- **Cost.** None.
