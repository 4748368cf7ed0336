# An agent's corrupt copy replaced the applied file

- **Found by** a model, area: operator (`corrupt_copy_replaces_applied_file`).
- **Symptom.** One flipped bit in a returning machine's `.desired.json` undid a confirmed deny rule on every shard. In `last_member_id`, it retired two members and stopped the shard.
- **Cause.** The copy had no checksum, and any one copy with a higher number outranks etcd.
- **Fix.** The copies of agents and gateways, the shard catalog and `.owner.json` have a `checksum` member, which 0.5.0 ignores. A file whose checksum is wrong counts as absent.
- **Test.** `FleetCopy.WithAFlippedBitIsIgnored`.
- **Cost.** One hash for each write. A file that 0.5.0 wrote is unchecked until this release's agent has reached etcd once.
