# With `wait_for_disk`, a packet left by a reload that a recovery undid

**Found by:** An independent reader (a model), in [a loosened check](../loosened-checks.md) of the simulator.

**How it showed:** By reading. A packet could pass by a raised MTU, or skip its refresh by a lowered timeout, before two disks had that reload.

**Cause:** [A committed policy is in force](core-reload-without-disks.md), on the assumption that no steady packet depends on the policy.

**Fix:** A policy keeps the MTUs and timeouts of the last 16 that differed. A packet that would fare otherwise under any of them, back to the last released one,
goes to the primary, whose answer waits for the disks. A policy from a snapshot has no such list, and must be released.

Restoring the old check literally would stop all traffic at any reload while two disks fail, which was the earlier bug.

**Test:** Both tests of `UnreleasedPolicyTest` fail without the fix.

**Cost:** Those packets wait for one sync.
