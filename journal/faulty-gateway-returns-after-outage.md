# After a router's outage, a gateway with a known IPv4 fault has the traffic (open)

**Found by** an independent tester (a model), area `links`.

**Symptom.** The standby lost 15% of its IPv4 packets, and was impaired. After an outage of 2 s of the router's link it had the addresses, and all flows lost that share for 7.7 and 8.7 s.
Since [the last change of the reflected probes](policed-reflection.md), three runs of the script below each took 5.5 s.

**Cause,** from reading. The new owner's reflected probes are not calibrated yet, so their losses first count as a router's limit. At the lowest rate, 6 a second, a loss of 15% takes seconds to show.

**Fix.** None was tried.

**Test.** `faulty_gateway_returns_after_outage` is expected to fail.
