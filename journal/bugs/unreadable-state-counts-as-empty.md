# An unreadable state counted as empty

**Found by** an independent tester (a model), area operator. Rank 2. 0.3.0 has it too.

**Symptom.** The intact state files of all three nodes belonged to root. The status said that the nodes were empty, and advised `--bootstrap` or `ftnat recover`. Either deleted the files, and with them 50 of 50 connections.

**Cause.** Only a node without replication looked at the load's read error.

**Fix.** A node that is empty after a read error announces that in its heartbeats. The group then does not count as empty, and the status and `recover` name the nodes. Such a node still fetches from a primary.

**Test.** `RestartTest.UnreadableStatesDoNotCountAsEmpty`. The tester's script loses no connection.

**Cost.** One heartbeat flag. That start still consumes the clean stop, so the corrected group needs `ftnat recover`.
