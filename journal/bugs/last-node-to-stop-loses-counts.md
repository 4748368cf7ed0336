# The last node to stop lost up to 500 ms of traffic counts

**Found by** an independent tester (a model), area core. Rank 3. 0.3.0 has it too.

**Symptom.** Two nodes stopped cleanly, and the third 0.7 s later. After the next start, the counts of about 500 ms of traffic were missing: 13,441 of 28,001 packets in five rounds.

The third node passes steady packets until its lease ends, and no quorum can commit their counts. A serving primary still logs them, and its clean stop saves those batches. Two causes lost them:

| Cause | Fix |
| --- | --- |
| Its peers elected it and stopped before its first batch was committed. It never served, so the counts stayed in its requests | A stopping voter waits, within the drain's 400 ms, until the only voter that keeps running serves |
| At the next start it was a few milliseconds late, so its peers elected one of themselves and discarded its tail | Before its first primary, a voter waits up to twice the peer timeout (100 ms by default) for a reachable peer with a longer log |

**Not chosen.** Ending the lease once both peers have stopped drops packets that pass today. Saving the requests needs a new format.

**Test.** `LastNodeCountTest`: one case fails without the first fix, and all 18 without the second. The tester's script lost 0 of 28,939 and 0 of 28,981.

**Cost.** The second node to stop takes about two round trips longer, or 400 ms if the handover fails.

**Not covered.** The tail is not committed. So it is still lost if the last node could not take over, or if it is paused or cut off for that long in the first election.
