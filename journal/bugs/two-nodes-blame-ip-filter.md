# With one node down, a switch's filter for IPv4 between the nodes impaired a healthy node

**Found by** an independent tester (a model), area `links`. Rank 3. It was a regression of [the reflected probes of two nodes](gateway-fault-without-reflection.md).

**Symptom.** After one node's clean stop, the other replica reported a lossy link. Protection returned 3.4 to 6 s after the start instead of 0.5 s. No packet was lost.

**Cause.** A reflected probe counted as an IPv4 answer, so the nodes' probes changed to IPv4, which the filter dropped.

**Fix.** On a node, a reflected probe only keeps IPv4 probes in use that already are.

**Test.** `tests/known_bugs/run two_nodes_blame_ip_filter`, which must pass.
