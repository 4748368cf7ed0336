# The routers' redirect drops packets that need fragmentation

- **Found by** an independent tester (a model), area: routed attachment.
- **Symptom.** With over 4,096 prefixes and `inside_mtu = 1492`, a clean restart loses inbound datagrams of 1,500 bytes without DF, and fragmented ones, for 1.5 to 8.8 s (16,384 prefixes: 1,337 lost, and 0 of 15,208 small ones).
  The server gets ICMP 3/4 errors for packets that had no DF. With the default MTUs, NAT64 subscribers lose them.
- **Cause.** nftables' `dup` in `fence.nft` sets DF. A draining node says that it attracts no traffic, so the redirect also applies to a planned stop, although that node still forwards.
- **Suggested fix** (untested). Let a draining node say `keeps_traffic` without being a target, or carry the original DF in the mark and clear the flag in the chain `output`.
- **Test.** `tests/known_bugs/redirect_drops_large_packets_at_clean_stop`, an expected failure.
- **Open.**
