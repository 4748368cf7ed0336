# One crash after a long stall ended pinned connections

- **Found by** an independent tester (a model), area: the newest fixes (`one_crash_ends_pinned_connections`). No release had it.
- **Symptom.** A replica emitted challenge ACKs, stalled for 5 s and crashed once. In a nearly full quota, all 100 of those connections then ended.
- **Cause.** [The limit of pins](crash-loop-fills-the-table.md) spared the latest 4 s as one crash's window. That of a late node reaches back 10 s more.
- **Fix.** The spared time is derived from `kMaxReportDelayNs`, and is 13 s.
- **Test.** `CrashLoopTest.ThePinsOfOneCrashAfterALongStallStayInAFullQuota`, which failed first. `ANewPrimaryLimitsThePinsWithoutAFurtherCrash` now has six crashes instead of four, so that they outlast one window.
- **Cost.** A crash loop keeps 13 s of reset connections in any case.
