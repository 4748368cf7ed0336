# A removed shard's holdings never ended, and a short retention accumulated files

- **Found by** two independent testers (models), areas: fleet, and limits.
- **Symptom.** 9 of 40 lookups of a reused address also named a removed shard's subscriber. With a retention of 0.9 s, a trail grew by 120 files every 25 s.
- **Cause.** A retired trail has no releases. Retention folded at most four files in a pass.
- **Fix.** A lookup omits a shard from 5 s after its removal, which [the catalog](k98-fleet-lookup-omits-shards.md) records. A pass folds until nothing has
  expired, or a backfill is pending.
- **Tests.** `LookupCommand.ARemovedShardMattersOnlyUntilItsRemoval`, `AuditMaintenance.OnePassFoldsEveryExpiredFile`.
- **Cost.** One more listing of the directory in each pass.
