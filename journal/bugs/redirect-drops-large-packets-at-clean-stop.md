# The routers' redirect drops packets that need fragmentation

- **Found by** an independent tester (a model), area: routed attachment.
- **Symptom.** With over 4,096 prefixes and `inside_mtu = 1492`, a clean restart loses inbound datagrams of 1,500 bytes without DF, and fragmented ones, for 1.5 to 8.8 s (16,384 prefixes: 1,337 lost, and 0 of 15,208 small ones).
  The server gets ICMP 3/4 errors for packets that had no DF. With the default MTUs, NAT64 subscribers lose them.
- **Cause.** nftables' `dup` in `fence.nft` sets DF. A draining node says that it attracts no traffic, so the redirect also applies to a planned stop, although that node still forwards.
- **Failed attempt.** The mark carried the original flag, and the chain `output` cleared DF again. The rule loads, but on the test kernel (7.3) every write to `ip frag-off` ends its rule without effect.
- **Fix, partial.** While a node still probes, it keeps the packets without DF that are fragments or exceed 576 bytes, the least `inside_mtu`. They follow the routes, as in 0.5.0. A silent node's packets are all redirected, since they would be lost otherwise.
- **Why the redirect stays.** Without it, a crash stops all inbound packets of a third of the flows for seconds. With it, only those that need fragmentation are lost.
- **Test.** `test_a_running_node_keeps_the_packets_that_a_redirect_would_make_unfragmentable`, which failed first.
- **Cost.** Such packets to a running node that cannot forward wait for the routes.
- **Still open.** Routers that outlast the drain of 750 ms and 0.2 ms a prefix. At a load average of 160 to 220 on 32 CPUs, three restarts with 8,192 prefixes lost 1,808 large datagrams, all in the second half of a stop or later. With the chain `forward` emptied they lost 2,257, so the redirect no longer adds to the loss.
  At the priority `nice -n -10`, the same three restarts lost 0 of 32,224. `tests/known_bugs/redirect_drops_large_packets_at_clean_stop` remains an expected failure.
