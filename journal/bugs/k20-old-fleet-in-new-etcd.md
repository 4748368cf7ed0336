# K20: a removed machine writes its old fleet into a new etcd

**Found by** the project's notes.

**Symptom.** A drained and removed machine began a new fleet with a file that listed only itself. The new fleet had the old machines and shards.

**Cause.** Such a file also fits a spare machine of a fleet whose etcd was emptied, and the agent assumed that.

**Fix.** An agent without members now leaves that case open. It stores its own file, keeps its copy, and joins once the file has a shard or enough hosts to decide. Dropping the copy would have lost a vote for the ledger.

**Tests.** `FleetIdentity.IsUndecidedForAFileWithFewHostsAndNoShards`.

**Cost.** That machine is `lost` until then.
