# Some reactions were slower than the manual's table

**Found by:** The project's journal.

**How it showed:** A lossy link of the primary took 300 to 560 ms on one CPU, and a flapping former primary got the traffic a second and a third time.
The simulator had been allowed six election timeouts instead of four, and two outages for one fault.

**Cause:** A faulty primary degrades all three nodes, which are then `recovering` for 500 ms. If its link works for a moment in that time, it ranks
equal to its peers. The slow reactions of real processes were not measured again.

**Fix:** Partial. The simulator's bound of four timeouts is restored, and 1,720 new seeds of single faults meet it. The second outage remained: with a
limit of one, 3 of 1,500 seeds fail, all with a lossy link. An attempt let the router keep its current choice among degraded nodes. It fixed neither
of the two seeds that were tried; in the one that was traced, the tie is between recovering nodes. That needs a further rank, in the steering protocol
of every port.

**A second fix** needed no new rank. For up to 1 s after its term, a node that would be `recovering` stays `degraded` while its successor is `recovering`.
A first version required both peers to be recovering, and failed 1 of 2,800 seeds, in which the third node was late. The simulator now allows one outage.
It treats as stray the packets that follow a heartbeat which a pause delayed between its creation and its sending (1 of those seeds).

**Test:** `PeerLinkTest.AFormerPrimaryWhoseLinkWorksForAMomentRanksBelowItsPeers` fails without it.

**Cost:** With `"spread"`, two nodes carry the load for 500 ms after an election that made all three late.

**Real processes, measured again** on one CPU, with `output_commit = "all"`: the losses of 20 lossy or TCP-blocking links lasted 17 to 54 ms with hot standbys. With cold ones they lasted
86 to 97 ms, and once 135 ms, where the table gives 85 ms and an election. `reaction_is_slow` is the expected failure.

Seeds 895, 304095 and 5000935, which once failed, pass at 7c4ce01. That shows little, since each change of the code changes a seed's schedule.
