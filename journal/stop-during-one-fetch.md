# A stop of all nodes during one fetch left two clean disks

**Found by** an independent tester (a model), area core. Rank 3. 0.3.0 has it too.

**Symptom.** SIGTERM reached all three nodes while one replica fetched. That one exited with 0 and no clean stop, so one empty disk then needed `ftnat recover`.

**Cause.** Its peers would have waited for the fetch, but it did not wait itself, since two other nodes had the state.

**Fix.** A fetching node waits too, for up to 20 s, while both peers announce a fault, as stopping ones do.

**Test.** `RestartTest.AStopOfAllNodesDuringOneFetchLeavesThreeCleanDisks` fails without the fix. The tester's script passes.

**Cost.** That stop takes as long as the fetch. A fetching node that is stopped before its peers still exits at once, and counts as the one disk that may be empty.
That stays open, as `RestartTest.ExpectedFailureAFetchingNodeThatStopsFirstLeavesNoCleanDisk` shows. Waiting always would delay each stop of a fetching node by up to 20 s, and was not tried.
