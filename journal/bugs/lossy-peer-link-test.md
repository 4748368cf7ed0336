# A test of a lossy peer link failed on 6 of 30 schedules

**Found by** the project's tests: [`PeerLinkTest.ALinkThatLosesOnlyFullPacketsIsNoProtection`](simulated-tests-depended-on-their-schedule.md).

**Cause.** The test was wrong. It gave the group 1 s from the start of a loss of 15%. The replicas first send each other ten full packets a second, and the verdict needs about 400 ms after the first loss.
In each of the failing schedules, the first seven or more had all passed. No detector can see a loss before one occurs, and the manual gives no time for this one.

**Fix.** The test now requires a full packet at least every 110 ms until the first loss, and the verdict within 700 ms from then. It passes on 100 of 100 schedules.

**Not chosen.** A probe every 10 ms would find the first loss sooner, for 1.2 Mbit/s in each direction. But one loss in ten packets spoils a sample, so a loss of 2% would then make a group `degraded`.
