# The last node to stop loses up to 500 ms of traffic counts

**Open. Found by** an independent tester (a model), area core. Rank 3. 0.3.0 has it too.

**Symptom.** Two nodes stop cleanly, and the third 0.7 s later. After the next start, the counts of about 500 ms of traffic are missing.

**Cause** (from the logs). The third node passes steady packets until its lease ends, and no quorum can commit their counts. They stay in its requests, which a clean stop does not save,
or in a tail of its log that the next primary need not have.

**No fix was built.** Each option below is from reading.

| Option | Why not |
| --- | --- |
| End the lease once both peers have stopped | It drops up to 500 ms of packets that pass today, as in a clean restart while one node is down |
| Save the requests with the clean stop | It needs a new format, and a rule across incarnations against counting twice what a primary had already logged |

**Test.** `last_node_to_stop_loses_counts` is an expected failure.
