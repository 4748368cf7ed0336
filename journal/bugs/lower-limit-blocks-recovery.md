# Two replicas gave up intact states after a lower `max_connections`

- **Found by** a model, area: the operator's tools (`s3-operator/lower_limit_blocks_recovery` and `lower_limit_blocks_group_recovery`). 0.5.0 has it too.
- **Symptom.** A reload lowered the limit below the number of connections. Both replicas then crashed and started again, and the group stayed down with `fewer than two nodes have an intact state`.
- **Cause.** A node whose saved connections did not fit the file's table started empty if any peer sent a snapshot's first chunk. A primary without a quorum does that too, but can admit nobody.
- **Fix.** The node starts again with its saved state's capacity whenever the machine has that memory. Only otherwise does it give the state up for a fetch.
- **Test.** `OperationsTableSize.TwoCrashedReplicasKeepStatesThatExceedALoweredLimit`.
- **Cost.** Such a start loads the disk twice, and keeps the old capacity until a restart with fewer connections.
- **Rejected.** Giving the state up while both peers serve: if one of them fails during the fetch, the group again has only one intact state in memory.
