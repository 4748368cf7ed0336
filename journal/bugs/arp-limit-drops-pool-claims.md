# Behind a limit on ARP, most of an on-link pool stayed with a dead owner

**Found by** an independent tester (a model), area `connectors`. Rank 2.

**Symptom.** The router accepted 500 ARP frames a second, with a burst of 50, and the on-link pool had 256 addresses. After the owner's crash or stop, 60% of the inbound packets were lost for all 15 s of the run.

**Cause.** Each repetition of the announcements was one burst in the same order, so the same frames passed.

**Fix.** The bursts stay, and `AnnouncementPacer` adds paced passes at falling rates. Pacing the regular repetitions instead was rejected: it would exhaust a lower limit for good, and the nodes would withdraw when their probes of `gateway` got no answer.

**Tests.** `XdpPortTest.AnnouncesAWholePoolThroughAnArpLimit`, `AnnouncementPacerTest` and `arp_limit_drops_pool_claims`.

**Cost and limits.** Six more frames for each address and VLAN of a new claim. With a limit under 500 a second, or over about 450 frames, a takeover behind such a router still takes over 1 s.
In one run each, the outage was 0.75 s at 500 a second, 8.2 s at 100, and over 20 s at 20. The passes compete with ARP replies: at 20 a second, 64 new flows just after the group's start lost 1,969 packets, where they had been up to 2 s late.

**Still open.** `low_arp_limit_delays_pool_claims` is expected to fail: its outage was 8.3 s, and 82 ms without the limit. With `--new-flows` it shows the cost: 810 of 5,927 packets were lost, and none without the limit.
