# A router's limit on reflected probes hid a standby gateway's fault

**Found by** an independent tester (a model), area `links`. It was a regression of [the reflected probes](standby-gateway-fault-takes-traffic.md).

**Symptom.** The router returned at most 50 packets a second on the interface on which they arrived. With an MTU fault of the standby, the group was `protected`. If that fault hit only IPv4, the addresses alternated every 2 s.

**Cause.** The probes ran at their full rate only while the gateways' path failed, so the limit appeared together with the fault, and the owner took it for its own.

**Fix.** They run at a constant rate. A loss counts only if that rate has passed for 500 ms while the gateways' path worked; otherwise the rate drops to a quarter for a minute.
At the lowest rate, 6 a second, every loss counts, so a fault that precedes the calibration is still found.

That fix first ended the probes for a minute if even the lowest rate failed. The same tester found that a router's outage of 4 s then hid a later fault of the owner. The probes now never end, and an answer after 1.2 s of silence restores the full rate.

It also found that four slowed probes counted as lossless, so the standby took the blame for an owner's loss of 10%, for 6 s or more. That verdict now takes 60 probes at any rate, and the ARP probes' verdict counts while the rate is reduced, [if a reflected probe fails too](policed-arp-blames-owner.md).

**Tests.** `ReflectionMonitorTest`, whose `FindsASilentPortAfterAnOutageOfTheRouter` fails without the restoration. In both cases of the tester's script the group is now `degraded`, the owner stays, and no packet is lost.

**Cost and limits.** A limit under 100 a second makes the verdict four times slower, and one under 25 sixteen times. A fault in an owner's first 500 ms takes seconds to move the traffic, unless [it was known before](faulty-gateway-returns-after-outage.md).
