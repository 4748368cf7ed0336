# Another group's disk keeps a cleanly stopped group down

**Open. Found by** an independent tester (a model), area core. Rank 3. 0.3.0 has it too, and no data is lost.

**Symptom.** If that group has other `nat.inside_prefixes`, the node exits with 2 and its peers wait. If it has the same and ran more recently, all three wait. Both messages name the remedy.

**Cause.** The node cannot tell that disk from its own group's newest state beside two backups, or from a mistake in the file.

**No fix.** Resuming would overwrite the disk, and with it what may be the only current state. The manual of 0.3.0 did not promise this case. A later draft did, and now gives the condition.

**Test.** `foreign_disk_blocks_clean_restart` is an expected failure.
