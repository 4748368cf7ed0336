# Without reflected probes, a standby gateway's IPv4 fault still takes the traffic

**Found by** an independent tester (a model), area `links`. It is the rest of [that bug](standby-gateway-fault-takes-traffic.md), and so a regression from 9639e88.

**Symptom.** The router drops packets whose source equals their destination. A standby that loses 15% of the IPv4 packets that it sends gets all traffic. An owner that loses all of them is `protected`.

**Cause.** No third host then receives IPv4 from either gateway. The sender's fault and the receiver's look the same, and the receiver takes the blame.

**Fix.** None; the bug is open. One option was considered but not built: blaming the receiver only for lost probes that are not IPv4. It would leave the traffic on an owner whose own port loses incoming IPv4, which moves today.
ICMP echo requests from the owner to the router could be a second source of evidence.

**Why the earlier fix is kept.** The regression comes from the fix of K68 and K69: the probes, and [the rule that blames the receiver](k68-one-of-two-gateways.md). Undoing it would bring both back,
where an owner's faulty link keeps the traffic for good while `protected`. That is worse: it happens behind any router, and this bug needs one that returns no probe, and a fault of IPv4 alone.

**Tests.** `gateway_fault_without_reflection` is expected to fail.
