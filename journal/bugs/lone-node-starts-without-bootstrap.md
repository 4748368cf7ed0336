# A node without replication starts a new group without `--bootstrap`

**Found by** an independent tester (a model), operator's tools. Rank 3.

**Symptom.** A lone survivor had one flipped bit in each snapshot. It served as a new, empty group: all 100 flows were broken, no port was in quarantine,
and the snapshots were deleted. That showed in 3 of 3 runs. With intact snapshots it kept every flow, in 2 runs. It also serves from an empty `state/`.

**Cause**, from reading. `NodeComponents::load_state` refuses an empty state without replication only after a read error, and nothing then requires `--bootstrap`.

**Fix.** Without replication and without `--bootstrap`, a node exits if it has snapshots and none is usable. It still serves from a `state/` without any, as 0.3.0 does.

**Test.** `OperationsSingleNode.ANodeWithoutReplicationReplacesACorruptStateOnlyWithBootstrap` and `lone_node_starts_without_bootstrap` fail without the fix.
