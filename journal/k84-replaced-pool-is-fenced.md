# K84 again: a replaced pool loses first packets at the fence

**Found by** an independent tester (a model), area `connectors`.

**Symptom.** Four reloads that replaced the pool lost 38, 0, 0 and 2 first packets. The first exemption lost one.

**Cause.** [The deferral](k84-added-prefix-is-fenced.md) needs an earlier address that is still active.

**Fix.** None; the bug is open. The nodes would have to announce a prefix before its reload takes effect, or hold its connections.

**Tests.** `routed_reload_loses_first_packets` shows it in some runs.

**Cost and limits.** Adding the prefix in one reload and removing the old one in the next avoids it.
