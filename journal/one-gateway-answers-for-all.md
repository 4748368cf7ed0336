# One gateway's answer stood for all in `apply --restart`

- **Found by** an independent tester (a model), as a lead from reading. Only the test below has shown it.
- **Symptom.** A standby gateway without etcd would have kept the old `tunnel.encrypt_frames`, and left the shard `degraded`.
- **Cause.** A shard's gateways wrote one key.
- **Fix.** Each has its own, and as many must answer as the protection needs: two, or the only one.
- **Test.** `FleetGatewayTest.OneOfSeveralDoesNotAnswerAPollForAll`.
- **Cost.** None. The command also refuses while one of two gateways is dead. That stays: the shard is `degraded`, and the manual excludes that.
