# K31: a switchover ends if its cold target's log fills

- **Found by** the simulator, in 6 of 600 seeds of `PathReportTest`, whose log was then enlarged.
- **Symptom.** A handover took 1.3 to 1.6 s instead of the replay's 300 ms, and `ftnat switchover` failed.
- **Cause.** The target refused a batch while its replay had not yet freed its log. Its last heartbeat still said that it awaited the log, so the primary took the link for slow,
  abandoned the switchover, and excluded that target for a second.
- **Fix.** A replica that has refused a batch does not make its link slow, and a switchover waits for such a target within its usual 3 s.
- **Test.** `SuccessorTest.ASwitchoverContinuesIfTheLogOfItsColdTargetFillsDuringTheReplay`. `PathReportTest` has its log of 64 KiB again.
- **Cost.** None.
- **Still open.** The refusals with a throttled primary and cold standbys ([the earlier page](k40-fault-suite-with-cold-standbys.md)). Whether this cause was that page's switchover of 1,132 ms is not known.
