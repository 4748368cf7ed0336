# A gateway's return retired a healthy member

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** After an outage longer than `member_timeout_s`, a replica was replaced just as traffic returned.
- **Cause.** Both replicas counted as stalled, and the first one's new report made the other a failure.
- **Fix.** The timer runs only while the other two members are caught up.
- **Test.** `FleetReportsTest.TimeInWhichBothReplicasAreBehindStallsNeither`.
- **Cost.** None.
