# K69 again: a routed link that lost only IPv4 packets was never detected

**Found by** an independent tester (a model), area `connectors`.

**Symptom.** A third of the flows lost 15% of their inbound packets with no end, while `protected`.

**Cause.** Every loss of echoes counted as the router's rate limit while ARP probes passed.

**Fix.** A rate limit leaves no [gap in a train](k69-five-percent-within-a-second.md), so a failed loss test counts whatever ARP shows.

**Tests.** `test_a_routed_link_that_loses_only_ipv4_packets_is_impaired` and `EchoMonitor.RandomLossIsNoRateLimitEvenIfArpProbesPass`. The original case loses no packet from 4 s after the fault.
`test_a_routers_limit_on_echo_replies_is_no_impairment` modelled a limit as a random loss of half of the requests, which is this bug. It now uses three token buckets.

**Cost and limits.** While the requests are slowed down for a real limit, they get no loss test.
