# A router's limit on ARP made the owner take the blame for a standby gateway

**Found by** an independent tester (a model), area `connectors`. Rank 2. It was a regression of [the last change of the reflected probes](policed-reflection.md).

**Symptom.** The router limited ARP to 20 frames a second, and the reflected probes to 50. When the standby lost 15% of its IPv4 packets, it got the traffic in 5 of 7 runs.

**Cause.** While the reflected probes were slowed, the ARP probes' verdict counted although every reflected probe returned. Behind the limit both gateways were then impaired, and the traffic moved if the owner was first.
The same race existed without reflected probes, for any fault of the standby.

**Fix.** That verdict counts only if a reflected probe has failed too, at a calibrated rate. An owner without reflected probes waits 300 ms, so that the standby's verdict is first if both are impaired.

**Tests.** `ReflectionMonitorTest.TheRoutersLimitIsNoFailureThatCouldConfirmArpLosses`, and `tests/known_bugs/run policed_arp_blames_owner`, which must pass. It failed in its fourth group before the fix.

**Cost and limits.** One run of each case, before and after:

| The router | The owner's link | Disruption before | Now |
| --- | --- | --- | --- |
| Returns 50 probes a second | Loses 10% | 0.6 s | 0.7 s |
| Returns 20 | Loses 10% | 0.8 s | 2.9 s |
| Returns none | Loses 10 or 20%, or has a low MTU | 0.3 to 0.7 s | 0.6 to 0.9 s |
| Returns none, and limits ARP | Has a low MTU | 0.3 s, but the standby's same fault moved the traffic too | [The traffic stays](gateway-fault-without-reflection.md) |
