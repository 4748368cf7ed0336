# One disk whose writes fail blocked an upgrade

**Found by** reading the fix for [a read-only disk](k63-read-only-disk.md), by a model. An independent tester (a model), area operator, showed it on real processes.

**Symptom.** The migration threw, which ends the node's start. A cleanly stopped group waits for all three nodes, so it stayed down until `ftnat recover`: 4 of 4 runs, with failing writes or syncs.

**Cause.** Only `EROFS` selected the migration in memory.

**Fix.** `EIO` from the probe's write or sync selects it too.

**Test.** `Migration.ADiskWhoseWritesOrSyncsFailIsMigratedInMemory` fails without the fix. On real processes, a group of 0.3.0 resumed with every connection while one disk's writes or syncs failed, and again after that disk's repair and a restart.

**Cost.** That node fetches the state.
