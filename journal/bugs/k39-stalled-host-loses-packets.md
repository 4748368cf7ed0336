# K39: packets are lost on a contended host (open)

**Found** in [the project's own runs](../contended-host.md), whose logs are gone. That they had the cause below is inferred.

`kenmare.toml --scale 0.03 --workers 2 --duration 8` at b039deb, with three stops by SIGSTOP in each run:

| Stopped | Lost packets | `full_queue_packets` | Capacity drops at the nodes |
| --- | --- | --- | --- |
| The generator, for 300 ms | 0 | 0 | 0 |
| Everything, for 300 ms | 0 | 0 | 0 |
| Everything, for 600 ms | 271 | 252 | 0 |
| The three nodes, for 100 ms | 11,325 | 11,399 | 0 |

**Cause.** The receive ring overflows while no node runs. The bench pins the same worker of all three nodes to one CPU, so one withheld vCPU stalls that queue on every node at once.

**No fix exists in the nodes,** since none of them runs meanwhile. A longer ring only moves the limit.

**Test.** `stalled_host_loses_packets` is the expected failure.
