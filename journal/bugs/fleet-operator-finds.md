# Seven smaller faults of the fleet's tools

**Found by** an independent tester (a model), area `operator`.

| Fault and cause | Fix | Test |
| --- | --- | --- |
| A restored etcd's forced drains replaced three running members | A write-back first makes them plain drains | `FleetStoreTest.AWriteBackRevokesTheBackupsDeclarationsOfDeath` |
| A failing hook was in no report, so its machine counted as protection | The shard is `degraded`, and the primary moves | `FleetReportsTest.APrimaryWhoseHookFailsHandsOver` |
| `apply` waited only for the new file's shards | It also waits for removed ones to stop | `test_a_removed_shard_keeps_its_addresses_until_it_has_stopped`, which expected exit code 0 |
| A timed-out hook's child announced after the last `withdraw` | The process group is killed | The tester's script |
| A gateway adopted a restored etcd's older file | It compares file versions | The tester's script |
| A gateway's restart waited for an unreachable etcd, twice | Its first request has a short timeout, and it forwards until its last one ends | The tester's script |
| `apply` checked the key file's mode after it had stored the file | It checks first | The tester's script |

**Cost.** After a write-back, repeat `drain --force` for machines that are still dead.

**Three faults of these fixes,** found by another independent tester (a model). A `withdraw` that failed for lack of a route blocked every drain. A failed `announce` was forgotten at the next `withdraw`, so the primary
kept returning. Now only `announce` counts, with a backoff (`FleetRouteHook.FailsOnlyByTwoAnnouncementsAndUntilOneSucceeds`). A repeated `apply` confirmed a removal that had timed out; it now finds such a group in the ledger.
