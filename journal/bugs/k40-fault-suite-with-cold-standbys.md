# K40: the fault suite fails with cold standbys

**Found** in the project's own runs; see [the second reading](../second-reading.md).

**Symptom.** At the stated load, the switchover after the throttled links took 1,132 ms and lost 2.5 million packets.

Other runs refused up to 815,191 first packets.

**Runs.** The suite's two throttled links and its switchover, three times in each run, with cold standbys at the stated load, on 32 vCPUs (AMD EPYC):

| Code | Throttled primary (ms) | Switchovers (ms) | Refused | `hold_queue_full` |
| --- | --- | --- | --- | --- |
| 9639e88 | 363, 93, 180 | 0, 0, 34 | 56,519 | 3,307 |
| b039deb with diagnostics | 705, 188, 254 | 0, 7, 1 | 236,306 | 78,292 |
| The same | 566, 149, 96 | 0, 15, 0 | 166,097 | 57,147 |
| With [the hold queue's overflow](k117-held-streams.md#a-slow-switchover) | 470, 171, 93 | 0, 26, 11 | 36,636 | 3,269 |

**Cause.** The slow switchover did not recur in these twelve, and its cause is unknown. The refusals probably belong to the throttled primary, since they grow with its outage: no other node can take its traffic, so its hold queue fills until the election.
Why the first election of each run took so long was not traced.

**Fix.** The overflow lowers the refusals, but the run still fails for them.

**Test.** `scripts/fault-suite`. The same faults pass at `--scale 0.03 --workers 1`.
