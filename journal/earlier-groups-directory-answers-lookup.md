# `lookup` answered from the trail of a machine's earlier group

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** A machine had been node a of one group, and replaced node c of another. It kept both data directories. There, 20 of 20 lookups of used ports were certain of "no subscriber".
- **Cause.** `lookup` read the directories of all nodes on the host as copies of one trail, and stopped at the first certain answer.
- **Fix.** It takes the best answer of each group, by `group.json`. Only a certain holder settles a lookup alone. A certain "no subscriber" or listing also gets the warnings and holdings of every other group whose trail covers the time.
- **Test.** `LookupCommand.TheTrailOfAMachinesEarlierGroupDeniesNoHolder`.
- **Cost.** Such a host reads one more trail.
- **Remains.** If the right group's trail on that host is absent or ends before the time, nothing shows that the other one is foreign. See `LookupCommand.ExpectedFailureAnotherGroupsTrailDeniesAHolderAfterTheOwnTrailsEnd`.
