# K121: retired addresses keep their memory, and count toward the pool's limit

**Found by** an independent tester (a model), area `stress`.

**Symptom.** After reloads through two /15s to a /24 and a restart, a node had 1.2 GB instead of 178 MB. Adding one address passed `--dry-run`, and `reload` refused it.

**Cause.** An address kept its index for ever, and every index was prefaulted. The dry run and the memory check counted only the file's addresses.

**Fix.** An added address takes the index of one that the previous policy had retired. Such an index has no block, and its sequence number simply continues.
Retired addresses are not prefaulted, and clearing a table no longer commits its untouched pages. The dry run and the memory check count the active and the draining addresses.

**Not done.** A running node keeps a retired address's pages, for the next added address, until it restarts. They hold the batch of each block's release,
which tells an incremental snapshot to include that release. Memory is thus bounded by the largest pool of the run, which the reload has checked.

**Tests.** `PoolReload.AnAddedAddressTakesTheIndexOfARetiredOne`, `RetiredAddresses.TakeNoMemoryInALoadedState` and
`OperationsPoolChange.OnlyActiveAndDrainingAddressesCountTowardThePoolsLimit`.

**Cost.** None known. No format changes.
