# Repairs alternated between two faulty machines

- **Found by** an independent tester (a model), as a lead from reading. Only the test below has shown it.
- **Symptom.** If members could forward on neither, the shard stayed `degraded` although a third machine was free.
- **Cause.** Only a running member tests a traffic interface. Once it was replaced, its machine was the emptiest again.
- **Fix.** A machine whose member is behind for `member_timeout_s` while its agent reports comes last for repairs, as one with an unwritable disk does.
- **Test.** `FleetReportsTest.RepairsDoNotAlternateBetweenTwoMachinesWhoseMembersCannotForward`.
- **Cost.** Such a machine is not used for rebalancing for four times that timeout. Each faulty target still delays a repair by one timeout.
