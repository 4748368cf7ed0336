# Slow links lost most of their commits to padding and elections

**Found by:** An independent reviewer (a model), in [the loosened checks](../loosened-checks.md).

**How it showed:** On a network of 20 kB/s, a test had been lowered from 100 commits in 3 s to 10. After both replicas' logs were full, another
allowed four elections of a healthy primary.

**Cause:** Padding took 15 of the 20 kB/s. A backlog left in messages of up to 256 KiB, which a replica acknowledges only whole, so a working link
looked stalled. And a backlog that the replicas had caused counted as the primary's commit lag.

**Fix:** A link that is behind gets no padding. Batches are coalesced up to 4 KiB, with as many messages in a step as before had bytes. A replica that
could not store batches does not give up on the primary while that backlog keeps shrinking (`DrainDetector`).

**Test:** `CommitLagTest.ElectionsBackOffOnANetworkThatIsTooSlowEverywhere` needs 100 commits again, and passed with eight seeds.
`CommitLagTest.ServiceResumesAfterBothReplicasLogsWereFull` allows no election until the backlog is committed. It allows one after that, as the manual
does: the next batch, presumably with the answers to all requests that waited, takes longer than 10 ms + 3 T on that test's 4 Mbit/s.

**Cost:** More TLS records for a replica that catches up. That was not measured.
