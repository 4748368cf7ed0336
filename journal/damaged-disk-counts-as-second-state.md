# A recovery counts a damaged disk as its second state, and binds ports twice

**Found by** an independent tester (a model), area: core. Rank 2. **Open; no fix was tried.**

**Symptom.** Node c is down while a and b open 8,000 flows. Both crash, a for good, and one bit of b's log is corrupt. After `ftnat recover` on b and c, 1,020 to 1,048 of 2,000 new flows
got the port of an earlier flow, in 3 of 3 runs. With an earlier copy of b's disk, 1,006 did. With an empty disk, which loses more, none did.

**Cause, from reading.** `Primary::record_recovery` clears `has_one_state` for any second state, since one of any two disks has each durable reservation. That does not hold for a disk that
has lost synced batches. `StateLoader` ends a log file at a corrupt batch without reporting damage, and `StateSummary` has no field for damage.

**Test.** `tests/known_bugs/damaged_disk_counts_as_second_state`.
