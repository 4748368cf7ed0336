# A shard that was removed under 0.3.0 made later listings uncertain

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** On a host with that shard's retired trail, `lookup --subscriber --fleet` for a time after the upgrade exited with 3.
- **Cause.** A trail's end was ignored only if the catalog had its shard's removal, and the catalog begins at the upgrade.
- **Fix.** A shard that neither the catalog nor the file has counts as removed at the time from which the catalog is complete.
- **Test.** `LookupCommand.AShardThatWasRemovedBeforeTheListBeganDoesNotMatterAfterwards`.
- **Cost.** None.
