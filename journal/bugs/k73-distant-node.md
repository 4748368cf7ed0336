# A group with one distant node never started

**Found by:** An independent tester (a model), in the area review.

**How it showed:** With round trips of 60, 60 and 2 ms and default settings, the two near nodes called the third unreachable.

**Cause:** The time in which a peer must answer followed the nearer peer's round trip.

**Fix:** With an adaptive election timeout it is also at least twice the longer round trip, up to 160 ms.

**Test:** `PeerLinkTest.AGroupWithOneDistantNodeStartsAndSurvivesACrash`.

**Cost:** In such a group the status shows a failed peer up to 110 ms later. Elections are unchanged.
