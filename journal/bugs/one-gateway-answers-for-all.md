# One gateway's answer stood for all in `apply --restart`

- **Found by** an independent tester (a model), as a lead from reading. Another, area: operator, then showed it on real processes.
- **Symptom.** The command exited with 0 although one of two gateways had no etcd. That one kept the old `tunnel.encrypt_frames`, and left the shard `degraded`. No flow broke, in 2 of 2 runs.
- **Cause.** A shard's gateways wrote one key.
- **Fix.** Each has its own, and as many must answer as the protection needs: two, or the only one.
- **Test.** `FleetGatewayTest.OneOfSeveralDoesNotAnswerAPollForAll`.
- **Cost.** None. The command also refuses while one of two gateways is dead. That stays: the shard is `degraded`, and the manual excludes that.
