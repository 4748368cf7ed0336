# A throttled node kept a cleanly stopped group down, even after it was killed

**Found by** an independent tester (a model), area core. Rank 1.

**Symptom.** The node that stopped last could send 300 kB/s. There was no service after 40 s, and none after that node was killed.

**Cause.** It won the election, and both peers discarded their states to fetch its own. A fetching node is no candidate, and does not judge its primary by commits.
A plain crash of that primary during the fetches had the same result.

**Fix.** A voter that has committed nothing since its clean start still has the state of its vote position on its disk. So it may write `clean-stop` again.
If two voters without a state have no primary, the one with the longer log does that and [restarts](../../docs/internals/state-selection.md#when-the-first-primary-fails). The rules for admission and votes are unchanged.
A voter also votes against a primary from which its fetch fails or is slow, unless that primary serves through the other replica.

**Not chosen.** Letting one voter fetch at a time changes every restart, and blocks it if that voter is the faulty node.

**Test.** Six of the eight tests of `SlowFirstFetchTest` failed without the fix. One checks that a replica's own fault causes no election, and the one for slow fetches was added later.
The simulator had no fault of the bulk channels alone, and has one now, with the schedule `start_faults.cpp`.
`throttled_node_blocks_group_start` passes, but on the machine of this fix it also passed twice before, since its 5,000 connections got through. So it was run with 30,000:

| The throttled node | Before | After |
| --- | --- | --- |
| Is killed | No service within 30 s | Service after 2.7 s |
| Is cut off | Not run | 2.5 s |
| Keeps running | 22.7 s, with all but the rule for slow fetches | 5.2 s, and 5.6 s with 60,000 |

No connection was lost in the runs that resumed.

**Cost.** Two flags in the heartbeat. A first primary that is paused for 1.5 s during both fetches now costs one replica a second load, and the traffic counts in that primary's uncommitted batches.

**Not covered.** A fetch above 1 MB/s is awaited, however large the state.
