# The only gateway stayed degraded for two minutes after a repair

**Found by** an independent tester (a model), area `links`. Rank 3. A regression of the [confirmation at a lower rate](lone-gateway-link-is-not-probed.md).

**Symptom.** After a loss of 20% on the only gateway's link, the group stayed `degraded` for 129 s instead of 21 s.

**Cause.** Every window counts probes, and the probes stayed at one a second for as long as the verdict lasted. At that rate, a silence also needed 12 s instead of 2 s.

**Fix.** After eight answers in a row, `SingleGatewayMonitor` tests for a repair at the full rate, and 128 answers in a row end the verdict.
A loss during that test may be the router's limit, so it only ends the test and doubles the answers that the next one needs. Two consecutive losses at the lower rate are a silence.

**Tests.** `SingleGatewayMonitorTest.ReportsAPartialLossUntilSoonAfterItsRepair` and `SingleGatewayMonitorTest.ReportsASilenceSoonAtTheLowerRate` fail without the fix.
`lone_gateway_status_is_late`, which keeps the fault for 40 s after the first verdict, recovered in 21 and 23 s. `router_limit_degrades_lone_gateway` still passes.

**Cost and limits.** These are from 200 simulated runs of the monitor for each case, with random loss. The longest recovery was 42 s after a loss of 20%, and 68 s after one of 5%.
Behind a router that limits the probes, it was 162 s instead of 130 s. Detection is still slow: a loss of 20% took 30 and 33 s on real processes.
