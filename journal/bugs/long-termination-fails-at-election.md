# An election failed a `connections --end` that had run for 110 s

- **Found by** an independent tester (a model), area: operator, from reading.
- **Symptom.** Exit code 1 with connections left, where a shorter command would have been repeated on the next primary.
- **Cause.** `RequestForwarder` counted its 110 s from the start. They exist to end before the client's timeout, which each line restarts.
- **Fix.** Each line restarts them too.
- **Test.** `RequestForwarder.RepeatsARequestForAsLongAsItWritesLines`, which fails without the fix. Not shown on real processes.
- **Cost.** None.
