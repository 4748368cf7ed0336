# A connection that has emitted nothing escapes a reloaded deny rule

**Found by** an independent tester (a model), area: the fixes of held requests and snapshots. Rank 2. **Open; no fix was tried.**

**Symptom.** With `wait_for_disk`, all disks hang for 1.5 s, and 100 SYNs are dropped at the hold limit. A reload then denies their port and exits with 0. All 100 retransmissions leave; without the earlier SYNs, none does.

**Cause, from reading.** A SYN with a reserved port inserts a row without `kWaitsForDisk`. The row commits although the frame has expired, and only rows with that flag are judged again.

**Test.** `tests/known_bugs/unreleased_row_escapes_deny_rule`.
