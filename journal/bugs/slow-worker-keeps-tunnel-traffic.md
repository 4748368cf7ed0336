# A tunnel's primary whose worker lacked CPU time kept the traffic

**Found by** an independent tester (a model), area connectors. Rank 2. It was a regression of [the fix for a slow gateway](tunnel-backlog-counts-as-delay.md); 9639e88 shows it with a third of the loss.

**Symptom.** The primary's worker was stopped for 4 ms at a time, at 20,000 packets a second. It dropped 279 of 300 first packets as `overload`, beside two idle nodes, and the group stayed `protected`.

**Cause.** That fix excused the probes' wait in the node's own socket too. Only the gateway's socket is common to all nodes.

**Fix.** A node again counts the backlog of its own socket as a delay, so it is impaired and the traffic moves.

**Test.** `tests/known_bugs/run slow_worker_keeps_traffic`, which must pass. It depends on timing, so it is outside CI.
