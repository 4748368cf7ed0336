# K40: the fault suite fails with cold standbys

**Found** in the project's own runs; see [the second reading](second-reading.md).

**Symptom.** At the stated load, the switchover after the throttled links took 1,132 ms and lost 2.5 million packets.

**Cause.** Unknown.

**Fix.** None. After the fixes of K26, K27 and K65, one strict run of `workloads/fault-suite.toml` with cold standbys passed at `--scale 0.01 --workers 1`, with a longest
outage of 605 ms. That says nothing about the stated load.

**Test.** `scripts/fault-suite`.
