# After a recovery from backups, two shards briefly shared an address

- **Found by** the fixer (a model) of [K126](k126-recovery-restores-moved-address.md), as what that fix left.
- **Symptom.** A shard that had recovered from a backup emitted 232 packets from an address that had moved to another shard.
- **Cause.** Only the primary's agent removed the address, some polls after the shard had begun to serve.
- **Fix.** Each agent tells its node which addresses its ledger grants to other groups: on the command line, since a recovery may precede the agent's first request, and again after each change. If the node's pool has
  one of them, its workers drop the frames that would leave from it. An agent without etcd may not know that such an address has since been granted to its own shard, so the set has the version of the agent's settings,
  and does not apply to a later policy.
- **Not chosen.** Withholding all traffic until the agent has acted: a reload that stays refused would stop the whole shard.
- **Tests.** `WorkerTest.DropsPacketsFromAnotherShardsAddressUnlessThePolicyIsNewerThanThatReport`, and `tests/known_bugs/fleet_recovery_shares_address`, which now counts 0 packets.
- **Cost.** One atomic load for each burst, and in a fleet one intersection for each worker and policy. A node's command line lists the other shards' prefixes.
- **Limits.** The protection is as current as the agent's stored ledger. The recovered shard's audit trail has that address's blocks until the agent has ended their connections.
