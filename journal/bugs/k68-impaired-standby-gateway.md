# K68 again: an MTU-limited standby gateway counted as protection

**Found by** an independent tester (a model), area `connectors`.

**Symptom.** The group was `protected`, and a crash of the active gateway then stopped every full-size packet.

**Cause.** A gateway [reported](connectors-gateways-in-the-status.md) its port's faults, but not its impairments.

**Fix.** It reports and logs those too. A gateway protects the group only if neither its port nor the tunnel to it is impaired.

**Tests.** `test_an_impaired_gateway_protects_nothing`. The original case is `protected` in 0 of 40 samples.

**Cost and limits.** None.
