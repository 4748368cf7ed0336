# A distant node could not win a switchover

**Found by:** An independent tester (a model), in the area core.

**How it showed:** With a round trip of 24 or 60 ms to one node, `ftnat switchover --to` that node deposed the primary, and another node was elected
each time.

**Cause:** The target had 20 ms to store the log, and as long to become a candidate. That limit follows the nearer peer's round trip.

**Fix:** Each of the two steps gets two round trips to the distant peer more.

**Test:** `PeerLinkTest.ASwitchoverElectsADistantTarget`. In the tester's script the command exits with 0. The other two then replace the distant
primary for its slow commits, so there are two takeovers.

**Cost:** If the target crashes during a switchover, the next election waits for those two round trips too.
