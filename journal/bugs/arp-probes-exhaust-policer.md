# The ARP probes exhausted a router's ARP policer

**Found by** an independent tester (a model), area `connectors`. It was a regression: 9639e88 has no such probes.

**Symptom.** The router accepted 20 ARP frames a second. An MTU fault of the owner's link then cost 3.6 to over 7 s, and one of an idle replica's stopped all outbound packets for 15 s.

**Cause.** While any path failed, each node sent 100 ARP probes a second. The policer dropped the claims and the ARP replies with them, and healthy nodes took the losses for their own link's.

**Fix.** The probes pause for 5 s once 25 are unanswered. The pause counts as an impaired path to the router, so all nodes behind one policer report the same. A node with a working path to a peer waits 300 ms for those reports before it blames itself.

**Tests.** `ArpPathProberTest`. In the tester's script the owner's faults end within 0.6 s, for nodes and for gateways.

**Cost and limits.** The two nodes behind an impaired trunk give up their traffic 300 ms later. The policer is still exhausted for about 300 ms of every 5 s.
