# Routed: three interruptions switched the loss tests off

**Found by** an independent tester (a model), area `connectors`.

**Symptom.** After three interruptions of 150 ms, a link that lost 15% of its IPv4 packets stayed `protected`.

**Cause.** The ARP probes start after a loss, so they missed the interruptions, which then looked like a router's limit. The requests slowed down for ten minutes, although the whole sample was answered. Slow requests get no loss test.

**Fix.** They slow down only if at least three of the sample's 100 are lost.

**Tests.** `EchoMonitor.InterruptionsThatHaveEndedDoNotSlowTheRequestsDown`.

**The interruptions themselves** were still no impairment: five of 100 ms, 3 s apart, each lost packets while the group stayed `protected`. The ARP probes ended 1.3 s after each, and so missed the next.
They now go on for the 30 s in which interruptions are counted, and their pause after many losses counts as a failure. `EchoMonitor.ArpProbesConfirmInterruptionsThatAreSecondsApart` covers the first.

**Cost and limits.** 100 ARP requests a second to that router, for 30 s after an interruption. Interruptions of IPv4 alone still look like a router that skips echo requests.
The node is tried again between them until its hold-down has grown: of twelve interruptions, the first five lost packets.
