# A removed shard's ports skipped their quarantine

- **Found by** a model, area: fleet (`open-fleet/removed_shard_ports_skip_quarantine`, K15).
- **Symptom.** With a quarantine of 30 s, 283 of a removed shard's 3,000 ports served another subscriber, from 8.3 s after their last packet.
- **Cause.** A removal releases every block at once, and the ledger freed the addresses as soon as the members had stopped.
- **Fix.** The write that closes the claim adds a resting claim, of no shard, which the controller closes after `port_block_quarantine` by its own monotonic clock. The claim survives a loss of etcd like any other.
- **Options not built.** A time in the claim changes the ledger's digest, which agents of 0.5.0 would never confirm, and trusts a wall clock. Keeping the shard's own claim open would also block its name,
  and extend its life in the shard catalog.
- **Test.** `FleetAgentTest.ARemovedShardsAddressesRestForTheQuarantineAlsoUnderANewController`, and the script in `tests/known_bugs`.
- **Cost.** A shard that is removed and added again with the same addresses is down for 120 s longer, and up to twice that if the controller changes. The removed shard's own setting is gone with it, so the longest of the
  remaining shards counts. Nothing rests while an agent of 0.5.0 runs, which would enter the empty name in the catalog.
  A rollback during a rest does that, as a run with the real 0.5.0 showed; this release drops the name again.
