# `lookup --fleet` was certain without knowing all shards

- **Found by** two independent testers (models), areas: audit trail, and fleet.
- **Symptom.** With no fault, 100 of 100 lookups of used ports exited with 1 ("nobody"), on a host that never ran their shard and whose own fleet file
  did not list it, because the shard had been removed, or added from another host.
- **Cause.** The lookup knew only the local file's shards and the local directories.
- **Fix.** The agents keep a catalog of every shard in etcd, and each stores a copy with the time at which it last confirmed it. "Nobody" and a listing are
  certain only if that copy covers the time, and each shard in it was searched or had been removed. A shard counts as removed once the ledger has freed its addresses.
- **Not chosen.** Asking etcd from the lookup: it must work on a stopped fleet and on copies. Requiring a trail that shows the address in use: an idle address or
  subscriber would never have a certain answer.
- **Tests.** `LookupCommand.ARemovedShardMattersOnlyUntilItsRemoval`, `LookupCommand.OnlyAHolderIsCertainWhereTheListOfShardsMayBeIncomplete`,
  `ShardCatalog.AShardIsRemovedOnceItsAddressesAreFree`. The fixture of `LookupCommand` now writes a catalog; its expectations are unchanged.
- **Cost.** Each agent makes two more reads of etcd and replaces one small file each second. In a fleet that had closed a ledger entry before the upgrade, "nobody" is
  uncertain for earlier times, since nothing recorded its removed shards.
