# New simulator seeds with the restored checks

A seed takes 0.12 to 0.45 CPU-seconds, by its schedule. This table's runs precede the heartbeat's durable batch.

| Seeds | Schedule | Failures |
| --- | --- | --- |
| 2,400 from 42000000 | 0 | 4, with [stricter checks](loosened-checks.md) than today's |
| 2,800 from 43000000 | 0 | 2: [k46](bugs/k46-slow-reactions.md) |
| 8,000 from 44000001 | 1 to 4 | 0 |
| 4,500 from 45000000 | 0 | 1 |

The last one, 45020640, was the checker's fault. A cold primary's `bulk` thread stalled [inside the lock that sealing needs](bugs/core3-stalled-snapshot-cut.md). The primary was replaced about 200 ms after its last batch,
within the manual's `worker_stall_timeout_ms`, but the checker allowed a stalled `bulk` thread only a switchover. It now allows the time for which the log was seen to be blocked, up to that timeout, plus one outage.
A stall outside the lock, or in a hot group, is judged as before, and a loss or a fetch needs a replaced primary. An independent reviewer (a model) gave those bounds. `SingleSeed.AStallAtASnapshotsCutStaysWithinItsBound` runs that seed.

Later runs, over all five schedules, had no failure: 18,000 seeds from 51000000 at 9aa123f, and 24,000 from 52000000 after the fix of [the shared witness](bugs/shared-witness-blocks-a-restart.md).
Nor had 18,000 from 53000000, after the fix of [an interrupted start](bugs/stop-at-the-start-of-a-fetch.md).
Each was six runs whose first seeds are 100,000 apart. So were 9,000 seeds of schedule 0 from 54000000, with the tighter check, and 2,700 from 55000000 at f250b4aa. None failed.

Seed 1000077000258 failed because of the simulated operator. A node accepted `recover`, and the operation then ended with the demand for `--from`, which is right for two histories.
The operator followed that message only in an immediate refusal. It now follows both, and any other error still fails the run.
`SingleSeed.ARecoveryThatEndsWithTheDemandForASourceSucceedsWithOne` runs seed 1000077000306, which an independent tester (a model) saw fail without that at e1d28a6.

## 100,000 seeds from 70000000, at e1d28a6

Four failed, and so did 77300345 of another run. One is open.

| Seed | Violation | Cause | Result |
| --- | --- | --- | --- |
| 70043251 | The log counts 294 packets, and 291 were emitted | [Three counts were added twice](bugs/restarted-primary-doubles-counts.md) | Fixed |
| 77300345 | A packet goes to a node whose `link` thread was stalled | [A heartbeat from before the stall](bugs/stale-heartbeat-attracts-traffic.md) | Fixed. `SingleSeed.AStaleHeartbeatAttractsNoPacket`, `LatentStallTest.ANodeWhoseLeaseEndedDuringAPollGetsNoTraffic` |
| 70003556, 70019026 | The group does not become protected | The simulated operator left before the last fault | Schedule corrected. `SingleSeed.DisksThatAreLostAfterALongDrainGetTheirRecovery` |
| 70061210 | A packet takes 115 ms on impaired links, against 77 ms plus a commit timeout of 37 ms | Uneven loss | Open. `MemberTest.ExpectedFailureUnevenLossAtThePrimaryDelaysOneReplicasPackets` |

**The operator.** Schedule 1 looked for a primary 425 ms after its last injection, and ran `ftnat recover` only if it found none. Since 92a3d03 a stop can drain for 750 ms.
So it found one, and only then did two or three stopping nodes exit and lose their disks. Their statuses rightly asked for a recovery.
The schedule now waits for the requested stops, and fails if one takes another second. The recovery must then succeed, as in any other run. 1,500 seeds from 81000001, in steps of 5, passed.

**Uneven loss.** With 20% loss towards the primary, one replica's stream was blocked for 115 ms. The other's gaps were up to about 40 ms, so commits continued,
and the election came only after 124 ms. The packet was a stray one, at a node that had reported itself `degraded`, and was not lost.
No fix was tried: the nodes cannot tell this from a fault of that replica's own link, which must depose no primary.
