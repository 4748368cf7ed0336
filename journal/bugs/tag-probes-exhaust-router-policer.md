# A large pool's tag probes exhaust a router's policer (open)

- **Found by** an independent tester (a model), area: the fixes of networks. Script: `tag_probes_exhaust_router_policer`, which is not in the repository.
- **Symptom.** With over 4,096 prefixes and a policer of 15 probes a second ahead of `fence.nft`, the group is never `protected`. [An earlier fix](limited-probes-redirect-healthy-nodes.md) caused that.
- **Cause,** from reading. Up to 20 unmetered probes a second use the whole limit, so the metered ones are lost.
- **Fix.** None was tried. The tester suggests: send the tag every 100 ms, and stop once the slowest pace still loses probes.
- **Test.** None.
