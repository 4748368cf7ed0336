# Another group's disk keeps a cleanly stopped group down

**[Fixed later](../directory-owners.md), unless the disk is an original with the same key. Found by** an independent tester (a model), area core. Rank 3. 0.3.0 has it too, and no data is lost.

**Symptom.** If that group had other `nat.inside_prefixes`, the node exited with 2 and its peers waited. If it has the same and ran more recently, all three wait. Both messages name the remedy.

**Cause.** The load refused another layout before the node had compared its state with its peers'.

**Fix.** The node reads that state's history and the time of its last change, which need no layout, and waits for its peers' summaries. It then applies the rule
that already held for the same layout: it starts empty only if both have related states, and its own is unrelated and older.

**Test.** `OperationsForeignDisk.AnOlderStateOfAnotherLayoutIsReplaced` fails without the fix. `foreign_disk_blocks_clean_restart` passed in 2 of 2 runs, with all 200 flows.

**Cost.** A start with wrong prefixes in the file exits up to 1 s later, or once the peers have loaded.

**Open.** `foreign_disk_blocks_clean_restart --later` is an expected failure, and after a restart of the fence no safe fix exists. The three disks are then exactly those of a group that was
bootstrapped again, and two of whose nodes were restored from backups. Resuming would overwrite the only current state.
With another layout, the node also still exits if it starts more than 1 s before a peer, or if the state has the format of an earlier release.
