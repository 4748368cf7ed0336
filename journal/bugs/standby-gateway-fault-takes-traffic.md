# An IPv4 fault of the standby gateway moved all traffic onto it

**Found by** an independent tester (a model), area `connectors`. It was a regression: 9639e88 kept the traffic where it was.

**Symptom.** The standby's port lost 15% of the IPv4 packets that it sent. The healthy owner blamed itself, and all flows lost that share with no end. If the owner's port lost all IPv4, the group became `protected` again with every flow dead.

**Cause.** Two gateways have one path between them, and ARP probes to the router decided whose end fails. The path's probes are IPv4, so a fault of IPv4 alone always looked like the receiver's.

**Fix.** The owner sends IPv4 probes to its own address by way of the router (`ReflectionMonitor`). While the router returns them, they replace its ARP verdict, and the standby accepts theirs.
They also count as IPv4 answers, so the path's probes do not fall back to another EtherType.

A first version called the reflected path lossless at once. At a loss of 5% on the owner's port, the standby then blamed itself first, and the move took 2.4 s. That verdict now waits 600 ms, in which a loss test runs.

The second version sent 10 probes a second, and 400 only while the gateways' path failed. [A router's limit then looked like a fault](policed-reflection.md).

**Tests.** `test_gateway_links.py`. In the tester's script, two faults of the standby lost no packet, and four of the owner's ended within 0.9 s. The test's three cases fail without the fix.

**Cost and limits.** The router forwards 100 probes a second on each side, a quarter of them at the full size. It may answer with ICMP redirects.
If it does not return them, as behind a filter for protocol 253, [a loss of IPv4 alone blames neither](gateway-fault-without-reflection.md).
