# A node with an older foreign disk of another layout could not join a running group

**Found by** an independent tester (a model), area core. Rank 3.

**Symptom.** The node exited with 2, [despite the earlier fix](foreign-disk-blocks-a-start.md), unless its peers had restarted since its last run.

**Cause.** A peer decided from the node's last heartbeat whether to send its state summary. That heartbeat was of the earlier process, which needed none.

**Fix.** A loading peer always gets the summary. A node whose load has failed repeats its notice to a peer whose heartbeats have none, and waits for it until 1 s after its start.

**Test.** `OperationsForeignDisk.AnOlderStateOfAnotherLayoutIsReplacedWhileThePeersServe` fails without the fix. `foreign_disk_cannot_join_running_group` passed in its one run, with all 200 flows.

**Cost.** Heartbeats to a loading node are longer.
