# A large pool's tag probes exhausted a router's policer

- **Found by** an independent tester (a model), area: the fixes of networks (`tag_probes_exhaust_router_policer`). [An earlier fix](limited-probes-redirect-healthy-nodes.md) caused it.
- **Symptom.** With over 4,096 prefixes, and routers that police the probes ahead of `fence.nft` at 15 a second on each port, all nodes reported a lossy outside link. The group was never `protected`.
- **Cause.** No pacer slowed the 20 tag-only probes a second, so they used the whole limit.
- **Fix.** Once a path with slowed probes reports a fault other than silence, its tag-only probes end until the forwarded probes are back at their full rate. Resuming on a timer would end the protection periodically.
- **Test.** `RoutedLinks.ALargePoolsTagsYieldToAPolicerThatCountsThem`, which failed first. In the script the group is `protected` from about 20 s after the reload on, and from 25 s with a shared limit of 50 a second (one run each).
- **Cost.** A link's real loss ends them too. A router that limits only the forwarded probes then has the earlier bug again, until the node restarts or the limit is lifted. No test shows that.
