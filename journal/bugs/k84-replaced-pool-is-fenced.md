# K84 again: a replaced pool loses first packets at the fence

**Found by** an independent tester (a model), area `connectors`.

**Symptom.** Four reloads that replaced the pool lost 38, 0, 0 and 2 first packets. The first exemption lost one.

**Cause.** [The deferral](k84-added-prefix-is-fenced.md) needs an earlier address that is still active.

**Fix.** Before it applies a reload with new source addresses, the primary has every node announce their prefixes, and waits one second. That also covers a static mapping on an added address, and a full pool.

**Tests.** `test_a_node_announces_a_reloads_prefixes_before_it_has_the_policy`, and with traffic `tests/known_bugs/routed_reload_loses_first_packets`.

**Cost and limits.** Such a reload takes a second longer. If it is then refused, its prefixes stay announced for up to 11 s. A node of an earlier version announces them only with the policy, so the deferral stays.
