# Short faults of one replica kept a hung one from being replaced

- **Found by** an independent tester (a model), area: fixes of the operator's tools.
- **Symptom.** It was still placed after 3.5 times `member_timeout_s`. A regression of [this fix](gateway-return-replaces-member.md).
- **Cause.** The timer restarted whenever both were behind.
- **Fix.** It is suspended instead.
- **Test.** `FleetReportsTest.TimeInWhichBothReplicasAreBehindStallsNeither`.
- **Cost.** None.
