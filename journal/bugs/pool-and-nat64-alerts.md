# A full NAT64 table raised no alert, and a deterministic pool a false one

- **Found by** a model, area: operator. Scripts: `open-operator/full_nat64_table_raises_no_alert`, `open-operator/deterministic_pool_raises_false_alert`.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| 55 of 55 connections of a new IPv6 subscriber failed, and no alert fired | `FtnatCapacityDrops` omitted `nat64_table_full`, and no metric had the table's fill | That reason, four metrics, and `FtnatNat64TableNearlyFull` below the fill at which counters restart | `AlertRules.EachNat64TableFiresBeforeAndWhileItRefuses`, `OperationsNat64.AFullTableShowsInTheMetricsAndIsNoInputError` |
| `FtnatNamedPoolNearlyFull` fired with 32 of 64,512 ports in use, and `ftnat pool` said `full` | Assigned blocks counted like shared ones | The metrics count only the overflow, and the state is `assigned` | `OperationsReports.TheMetricsOfADeterministicPoolCountOnlyItsOverflow` |

**Cost.** A status on the primary reads one bit for each assigned block.
