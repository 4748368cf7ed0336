# A router that limits probes redirects healthy nodes' packets

- **Found by** an independent tester (a model), area: routed attachment.
- **Symptom.** With 4,101 prefixes, `inside_mtu = 1492` and outside routers that forward at most 8 probes a second, a third of the inbound packets of a `protected` group take `redirect_packet`.
  30% to 37% of the 1,500-byte datagrams without DF are lost, because [the redirect sets DF](redirect-drops-large-packets-at-clean-stop.md). Without the limit, 0 of 16,936 were lost.
- **Cause.** The pacer slows the forwarded probes to one in up to 500 ms, but `keeps_traffic` and `attracting_members` of `fence.nft` expire after 300 ms. Each healthy node thus counts as silent for a part of each interval,
  and is then no target when a peer fails.
- **Fix.** A node with a member ID sends a probe with sequence number 0 whenever it has sent no forwarded one for 50 ms. No meter counts it. `fence.nft` records it and drops it before the forward hook, since 60 a second from three nodes would exhaust the limit that the pacer has found.
- **Test.** `RoutedLinks.ALargePoolsTagStaysCurrentAtARouterThatLimitsForwardedProbes`, and the script `limited_probes_redirect_healthy_nodes`, which now loses 0 of 18,416 datagrams.
- **Cost.** Up to 20 small packets a second to each outside router, only with a large pool and slowed probes.
- **Not covered.** A policer ahead of nftables' prerouting hook drops these probes too. A node can then still count as silent, as it can once [a reported loss has ended them](tag-probes-exhaust-router-policer.md).
