# A slow collector with a backlog of over an hour never got the newer events

- **Found by** an independent tester (a model), area: fixes of the operator's tools, with the export thread's clock 60 times faster.
- **Symptom.** A collector that read 50 events a second got the first 262,386 of 300,000 again and again. A regression of [the rule that only a prompt close counts](collector-shutdown-counts-as-read.md).
- **Cause.** During a backlog every close is late, and the limit of one hour ended each connection at the same event.
- **Fix.** After a late close, a connection's minimum age counts from the end of its last round that took over 5 s.
- **Test.** `CollectorSenderTest.AfterALateCloseAConnectionOutlastsABacklogOfHours`, which fails without the fix. In the tester's script all events arrive after 170 simulated minutes; the tester measured 172 before the regression.
- **Cost.** Such a collector settles nothing until it has caught up, so a takeover meanwhile repeats its backlog.
