# An independent test of recovery, upgrades and planned changes

A model that wrote none of the code followed the manual's procedures on real processes, with a crash at a random point of each.

## Method

Three nodes ran in network namespaces, each with its own tmpfs disk and `/dev/shm`. A reboot deleted the node's run record. The load was small: 8,000 live flows,
1,000 new ones and 3,000 packets a second, on four CPUs of a busy machine. After each operation the checker required:

- no changed translation, port bound twice, duplicate or misdelivery, and an inbound packet through every live flow;
- every confirmed reload still in force, no divergence, and no recovery after a single fault;
- for sampled openings, above all those around the fault, a `lookup` that names the subscriber or is uncertain.

After a loss of the primary and another node, flows of the last 0.5 to 0.8 s could change their translation, but no other flow could take their ports. With `wait_for_disk` none was excused.
A power loss was SIGKILL with delayed syncs. It kept data that was written but not synced, so it is milder than a real one.

## What passed

| Area | Variants |
| --- | --- |
| Automatic recovery | Two or three crashes, staggered starts, one empty, stale or copied disk, cuts, a further crash or stop, a node that ran alone. Also with `wait_for_disk`, cold standbys, `spread` and the tunnel |
| Rolling restart | A crash before, during and after a node's stop, and during its start, with and without reboots |
| Planned changes | Upgrade and rollback with `ftnat-next`, both rounds of a key rotation, `max_connections` up and down, broken or waiting files at a crash |
| Migration from 0.4.0 | 13 groups, after 0 to 3 crashes, some with a crash at the first start |
| Priority | The role returned 10.0 s after a switchover to a lower priority. In three other cases an election moved it earlier |
| API and syslog export | Two clients reloaded concurrently while `audit` changed by restarts and crashes. None of 87 confirmed reloads was lost. All 3,198 sampled flows had an allocation at the collector, and every allocation a release |

## Finds

None gave a wrong translation or lookup. The first undid a confirmed change.

| Find | Cause | Result |
| --- | --- | --- |
| A reload of `max_connections` within 200 ms of a group's start was undone. An existing test showed it, and the random runs did not | Each node polled the limit, took the reloaded one for that from before its start, and applied its own again | Fixed: a node that has logged another limit reports none as pending. The test failed or hung in 2 of 2 runs before, and passed 9 of 9 after |
| A start of the group with a lower `max_connections` interrupted traffic for 5.6 to 6 s | Each node asks its peers for a primary's snapshot. A loading peer does not answer, and a waiting one refuses only after 5 s | With a probe that skips peers that are loading or not admitted, such starts took 0.6 and 1.1 s, with the test's staggering. Skipping only loading peers gained nothing |
| Without a primary, the API answered 500 instead of the documented 503 | The forwarder ends its repetitions with a plain error | A distinct error, `is_unavailable`, gives 503 |
| 6 of 156 power losses in which the machines stopped up to 30 ms apart needed `ftnat recover`, against 0 of 59 simultaneous ones | The survivors elect a primary, and only the fence sees that epoch. Syncs took 2 or 5 ms | Open. [The manual](../docs/internals/state-selection.md#automatic-recovery) names the case, but unequal power supplies make it common |

## Not tested

Routed shards in a fleet, the path probes, IPFIX, a rolled-back volume, and the stated load.
