# A gateway that gets the addresses just after its own fault keeps them for seconds (open for a partial loss)

**Found by** an independent tester (a model), area `links`. Rank 3.

**Symptom.** The standby stops receiving large frames, and the owner pauses for 40 ms before the verdict. All full-size inbound packets are lost for 3.1 to 3.6 s.
Once in ten runs on a contended host, the owner handed over with no deliberate pause. That cause is unknown.

**Cause.** The new owner's reflected probes are [not calibrated](policed-reflection.md), so their losses count only at the lowest rate.

**Fix.** A limit on the rate passes some full-size probes. So while the gateways' path fails, an MTU verdict needs no calibration if no full-size probe has returned to this owner. The first one that returns ends it.
Passing on the previous owner's calibrated rate would cover a partial loss too, but changes the protocol. Trusting an uncalibrated loss test was rejected: behind a router that drops probes at random, a healthy new owner would return the traffic to the faulty gateway.

**Tests.** `ReflectionMonitorTest.ANewOwnerReportsAnMtuLimitBeforeTheLowestRateAndUntilItsRepair`. In six alternated runs of `new_owner_finds_own_fault_late`, the loss lasted 3.0 to 3.7 s four times before, and 0.5 s five times after. The other runs lost nothing.

**Cost.** None was measured.

**Still open.** A new owner that loses a third of its large frames kept the traffic for all 5 s of one run in three. `new_owner_finds_own_fault_late --partial` is expected to fail.
