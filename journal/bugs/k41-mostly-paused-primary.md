# A cold group kept a primary that ran for 2 ms of every 17

**Found by:** The project's journal.

**How it showed:** With cold standbys and `intermittent_pause`, packets were about 16 ms late for the whole fault, 1.2 s.

**Cause:** Each pause was shorter than the election timeout of 25 ms, so no peer suspected the primary, and no delay reached its own limit of 50 ms.

**Fix:** A node adds up its link thread's pauses of over 0.4 timeouts, less the time between them (`PauseDetector`). Beyond four timeouts it has a
fault, and hands over to a peer that has none. One pause counts for at most one timeout, so a pause of all nodes starts nothing. A timeout of 12 ms
also ended the fault, but caused unplanned cold takeovers ([second-reading.md](../second-reading.md)).

**Test:** `SuccessorTest.AColdReplicaTakesOverFromAPrimaryThatIsMostlyPaused`.

**Cost:** None.

**Open:** One cold takeover with four workers took 1,074 ms at the reference load ([cold-standby.md](../cold-standby.md)). That was not measured again.
In 16 small runs on shared CPUs, the election came after 82 to 161 ms, but in 14 the outage lasted 350 to 444 ms. In one of 1,443 ms, packets
were up to 52 ms late for another 200 ms. The cause was not found.

**A regression:** The fault at first outlasted the pauses by up to 150 ms, so a node that was elected meanwhile handed over again (1 of 1,500 seeds). It now ends after one
timeout without a pause (`PauseDetectorTest.TheFaultEndsOneTimeoutAfterTheLastPause`).
