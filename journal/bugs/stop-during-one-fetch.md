# A stop of all nodes during one fetch left two clean disks

**Found by** an independent tester (a model), area core. Rank 3. 0.3.0 has it too.

**Symptom.** SIGTERM reached all three nodes while one replica fetched. That one exited with 0 and no clean stop, so one empty disk then needed `ftnat recover`.

**Cause.** Its peers would have waited for the fetch, but it did not wait itself, since two other nodes had the state.

**Fix.** A fetching node waits too, for up to 20 s, while both peers announce a fault, as stopping ones do.

**Test.** `RestartTest.AStopOfAllNodesDuringOneFetchLeavesThreeCleanDisks` fails without the fix. The tester's script passes.

**Cost.** That stop takes as long as the fetch.

## A fetching node that stopped first

**Symptom.** The same, if the fetching node was stopped before its peers, as in a rolling stop just after a start.

**Fix.** A voter waits for its own fetch whenever both peers have the state, since it gave up a clean disk or a valid state for that fetch. A node that joins after a crash or with an empty disk
still exits at once: its disk is the one that may be faulty.

**Test.** `RestartTest.AFetchingNodeThatStopsFirstLeavesACleanDisk` fails without the fix.

**Cost.** That stop too takes as long as the fetch, up to 20 s.
