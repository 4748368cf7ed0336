# A repair chose a spare with a full disk

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** The shard stayed `degraded` for `member_timeout_s`, although a healthy spare was free.
- **Cause.** A repair has no step that tests its target.
- **Fix.** A member whose agent cannot write its files, and so cannot start it, is replaced after `machine_timeout_s`. Its machine is avoided.
- **Test.** `FleetReportsTest.AMemberWhoseFilesCannotBeWrittenIsReplacedAfterTheMachineTimeout`.
- **Cost.** None.
