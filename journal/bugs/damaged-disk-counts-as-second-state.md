# A recovery counts a damaged disk as its second state, and binds ports twice

**Found by** an independent tester (a model), area: core. Rank 2. **Fixed for corrupt files, and [later](../directory-owners.md) for an earlier copy of a disk.**

**Symptom.** Node c is down while a and b open 8,000 flows. Both crash, a for good, and one bit of b's log is corrupt. After `ftnat recover` on b and c, 1,020 to 1,048 of 2,000 new flows
got the port of an earlier flow, in 3 of 3 runs. With an earlier copy of b's disk, 1,006 did. With an empty disk, which loses more, none did.

**Cause.** `Primary::record_recovery` assumed [no unknown ports](k08-lone-survivor-binds-twice.md) with any second state, since one of any two disks has each durable reservation.
That does not hold for a disk that has lost synced batches.

**Fix.** A recovery needs two intact states for that. A state is damaged if its load ignored a file, or if an intact batch follows the last one that it could apply. A torn last write is no damage.
The node announces that with a new heartbeat flag, until its log changes.

**Tests.** `HistoryTest.ALogWithACorruptBatchIsNoSecondState` fails without the fix. `tests/known_bugs/damaged_disk_counts_as_second_state` bound 1,005 of 2,000 ports again before it, and none after it, in one run each.

**Cost.** Such a recovery takes new blocks as a lone survivor does, with [its limits](lone-start-exhausts-an-address.md). So does one from two disks, if a power loss left a hole in the unsynced writes of either.

**What remains.** An earlier copy, a truncated file and a log that is corrupt up to its end all look like the disk of a node that stopped earlier. The script's `--stale` still bound 1,036 ports again.
Assuming unknown ports in every recovery from two nodes would cover those. It was not built, since it would put that cost on each ordinary recovery that lacks a machine.
