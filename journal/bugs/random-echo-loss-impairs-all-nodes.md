# Routed: a router that dropped echo requests at random impaired every node

**Found by** the review of [the fix for a limit in bytes](icmp-byte-limit-impairs-all-nodes.md), which listed it as a limit.

**Symptom.** One router dropped 15% of its echo requests. The group was never `protected`, and since all nodes were impaired, a real fault moved no traffic.

**Cause.** Such a router fails a loss test while ARP probes pass, exactly like a link that loses only IPv4.

**Fix.** In that case the node also sends probes to its own address through the router, which forwards them like traffic. After 1.3 s without a loss, those judge the path. `fence.nft` passes them, as a filter that
accepts the connected subnet does.

**Tests.** `EchoLossCheckTest` and `test_a_router_that_drops_echo_requests_at_random_hides_no_impairment`.

**Cost and limits.** The group is `degraded` for a few seconds when it first meets such a router. The probes double the probe traffic to it. With an earlier `fence.nft`, or any router that does not return them, the nodes stay impaired.
