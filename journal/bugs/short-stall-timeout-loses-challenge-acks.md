# With a short stall timeout, a stalled replica loses its challenge ACKs

- **Found by** an independent tester (a model), area: the fixes of the core. Script: `short_stall_timeout_loses_challenge_acks`, which is not in the repository.
- **Symptom.** With `worker_stall_timeout_ms` at most the delay limit, such as 200 with `lease_ms = 200`, 100 of 100 connections with a stray RST end, with ample room. The default of 300 ends none.
- **Cause,** from reading. The node withdraws without ever being degraded, which looks like a clean stop.
- **Fix.** A stall degrades the node at half of that timeout at the latest. By default that matters only with a `lease_ms` above 75.
- **Test.** `LongElectionTimeoutTest.AConnectionSurvivesAStallOfTheStaleNodesWorkers`, of which three cases failed first. The script passes.
