# K45: refusals with no known cause (partly explained)

**Found** in [the project's own runs](../power-loss.md): 110,000 with `wait_for_disk` and syncs of 20 ms, and 362 and 509 at 4,000 connections a second. Their logs are gone.

**A cause that fits the first.** A worker refused all new connections once its hold queue was three quarters full, also if only slow commits had filled it. A first packet took 48 ms in those runs.

**Fix.** While answers are overdue, [the queue overflows into copies](k117-held-streams.md#a-slow-switchover) instead. `LoadShedding.OverdueAnswersCauseNoRefusal` fails without that.
The runs on separate machines were not repeated.

**Open.** The two small counts, and one failure each of `pool_exhausted` and `syn_flood_and_scan`, were not reproduced, so they have no expected failure.
