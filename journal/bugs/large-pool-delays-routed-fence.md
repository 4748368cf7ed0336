# With a large pool, the routers passed a paused node's packet after its lease

- **Found by** an independent tester (a model), area: network. Script: `open-network/large_pool_delays_routed_fence`.
- **Symptom.** With 32,768 prefixes, a packet that was held for 600 ms reached the server in 6 of 6 pauses.
- **Cause.** The fence closed for a prefix only when BIRD had removed that route from the router's kernel tables.
- **Fix.** `fence.nft` closes it for the node's interface when BFD expires. [The options](../fence-by-bfd.md). Other routers still depend on their own speed, so with one of those a reload refuses growth beyond 4,096 prefixes, and a larger pool is not `protected`.
- **Test.** `tests/real_clients/test_router_fence.py`, and `BfdSessionsTest.TwoMarkedPacketsInARowShowTheRoutersFence`.
- **Cost.** Two set lookups for each packet on the router, not measured. The router must load the new file, which needs a kernel with `@ih` (Linux 5.16).
