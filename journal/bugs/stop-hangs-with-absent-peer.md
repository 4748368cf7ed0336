# With one node down and a long round trip, the primary did not stop

**Found by:** An independent tester (a model), in the area core.

**How it showed:** With round trips of 30 ms and one node down, `ftnat switchover` failed 8 of 8 times, and SIGTERM took 6 to 14 s. With 60 ms, the node still ran after a minute.

**Cause:** The election timeout added the shorter of the two round trips, and an absent peer kept its last or initial one. So the target's barrier was never recent, and it never answered.
The stopping primary then began a new handover whenever one timed out.

**Fix:** The round trip of a peer that has been silent for 1 s no longer counts. A stopping primary lets each target time out only once.

**Test:** `PeerLinkTest.TheRoundTripOfAnAbsentPeerDoesNotShortenTheTimeout` and `SuccessorTest.AStopEndsAlthoughNoTargetAnswers` fail without the fix.
In the tester's script the switchover succeeds, and the stops take 0.2 and 0.4 s.

**Cost:** With one node down, the timeout follows the remaining link.
