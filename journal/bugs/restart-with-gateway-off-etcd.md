# `apply --restart` stopped a shard whose gateway had lost etcd

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** After a change of `tunnel.encrypt_frames`, no flow passed.
- **Cause.** The poll before a restart asked only the agents.
- **Fix.** For that key, one of the shard's gateways must answer it too.
- **Test.** `test_a_shard_and_its_gateway_turn_encryption_on`.
- **Cost.** A gateway writes one key at each poll, so its etcd user needs write access for that change.
