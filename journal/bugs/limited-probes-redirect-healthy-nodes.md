# A router that limits probes redirects healthy nodes' packets

- **Found by** an independent tester (a model), area: routed attachment.
- **Symptom.** With 4,101 prefixes, `inside_mtu = 1492` and outside routers that forward at most 8 probes a second, a third of the inbound packets of a `protected` group take `redirect_packet`.
  30% to 37% of the 1,500-byte datagrams without DF are lost, because [the redirect sets DF](redirect-drops-large-packets-at-clean-stop.md). Without the limit, 0 of 16,936 were lost.
- **Cause.** The pacer slows the forwarded probes to one in up to 500 ms, but `keeps_traffic` and `attracting_members` of `fence.nft` expire after 300 ms. Each healthy node thus counts as silent for a part of each interval,
  and is then no target when a peer fails.
- **Suggested fix** (untested). While `member_id != 0`, send one small tagged probe every 100 ms that no meter counts. `record_probe` sees it before any forwarding limit.
- **Test.** `tests/known_bugs/limited_probes_redirect_healthy_nodes`, an expected failure.
- **Open.**
