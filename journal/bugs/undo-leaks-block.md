# An undo can leak a port block

**Found by** an independent tester (a model), from reading.

**Symptom.** A block without a mapping stayed allocated until its subscriber used it again or the node loaded a snapshot. On a removed address it would never drain. Only a unit test has shown it.

**Cause.** The sweeper forgets a block whose quarantine ends while it is in use, since freeing its last port schedules it again. An undo of that mapping, on a deposed primary, did not.

**Fix.** Unlinking a block's last connection outside a transaction schedules the block too.

**Test.** `PortBlocks.AreReleasedIfAnUndoRemovesTheirOnlyMapping`.

**Cost.** None.
