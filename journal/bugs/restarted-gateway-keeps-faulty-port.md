# A restarted gateway kept the traffic on a port that passed no IPv4

**Found by** an independent tester (a model), area `connectors`. Rank 2.

**Symptom.** A gateway's port dropped all IPv4 packets that it sent, and the other took over. After a restart it got the addresses again, and lost all inbound packets with no end, while the group was `protected`.

**Cause.** The new process had never had a reflected probe back, as behind a router that returns none. Without an IPv4 answer for a second, the probes [fell back to another EtherType](k69-ipv4-probes-were-latched.md), which passed.

**Fix.** The previous owner says in its probes that the router returned its own, until the new owner answers an IPv4 probe. Meanwhile the probes stay IPv4, and an owner that gets none back is impaired.

**Test.** `tests/known_bugs/run restarted_gateway_keeps_faulty_port`, which must pass. The loss had no end before the fix, and lasts 0.6 s now. A new filter for all probes still leaves the group `protected` after a few seconds, with no loss.

**Limits.** If the faulty gateway is the first owner, neither has ever had a probe back. That is [still open](gateway-fault-without-reflection.md).
