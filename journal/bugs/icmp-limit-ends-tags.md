# A router's ICMP limit ends a large pool's tags (open)

- **Found by** an independent tester (a model), area: the last fixes. Script: `icmp_limit_ends_tags`.
- **Symptom.** A pool has over 4,096 prefixes, and the outside routers limit the forwarded probes to 8 a second and ICMP to themselves to 10. Without any fault, 10 to 36% of the inbound packets that need fragmentation
  are lost until the test ends, while all nodes are `protected`. 0.5.0 loses none: [an earlier fix](tag-probes-exhaust-router-policer.md) caused that. Nothing is lost with an ICMP limit of 100 a second, or without one.
- **Cause,** from reading. While the pacers search for the two limits, the path reports the probes' own loss. `RouterPath::update_tag_suspension` then ends the tags, so `fence.nft` redirects a healthy node's packets.
- **Fix.** None was tried, and the earlier fix stays, since a group that is never protected is worse. The tester suggests one tag in 200 ms instead of none.
- **Test.** `tests/known_bugs/icmp_limit_ends_tags` lost 11,460 of 36,784 datagrams. On a host with a load of 150 its control lost 1,214 of 32,448 too, presumably since a stall also causes a reported loss.
