# Routed: a limit on ICMP in bytes impaired every node

**Found by** an independent tester (a model), area `connectors`.

**Symptom.** One router policed echo requests to 128 kbit/s for each node. The group was never `protected`, and a real MTU fault then moved no traffic.

**Cause.** Such a policer drops only full-size requests, and only lost small ones slowed the requests down.

**Fix.** They also slow down if 200 requests have three separate gaps in the full-size replies, while ARP probes pass and no loss test fails. An MTU limit has no replies between its losses.
The impairment stands until then, since a policed link looks the same while it has traffic. It is hidden for 5 s when the full rate is tried again.

**Tests.** `EchoMonitor.ALimitInBytesIsNoLastingImpairmentAndHidesNoMtuLimit`.

**Cost and limits.** The group is `degraded` for a few seconds when it first meets the limit. At 128 kbit/s the requests are 46 ms apart, so an MTU fault takes about 550 ms to find, and at 64 kbit/s 1.5 s.
A router that drops echo requests at random needs [other probes](random-echo-loss-impairs-all-nodes.md).
