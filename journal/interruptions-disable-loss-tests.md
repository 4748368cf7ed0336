# Routed: three interruptions switched the loss tests off

**Found by** an independent tester (a model), area `connectors`.

**Symptom.** After three interruptions of 150 ms, a link that lost 15% of its IPv4 packets stayed `protected`.

**Cause.** The ARP probes start after a loss, so they missed the interruptions, which then looked like a router's limit. The requests slowed down for ten minutes, although the whole sample was answered. Slow requests get no loss test.

**Fix.** They slow down only if at least three of the sample's 100 are lost.

**Tests.** `EchoMonitor.InterruptionsThatHaveEndedDoNotSlowTheRequestsDown`.

**Cost and limits.** Interruptions that the ARP probes miss are still no impairment. `routed_interruptions_stay_protected` is expected to fail: five of 100 ms, 3 s apart, each lose packets
while the group stays `protected`. When they are 0.8 s apart, the third impairs the node.
