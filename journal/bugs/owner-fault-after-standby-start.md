# An owner's link fault just after the other gateway's start took 2 s

**Found by** an independent tester (a model), area `connectors`. Rank 3.

**Symptom.** A low MTU or a loss on the owner's link, as soon as the group was `protected` again, lost packets for 1.3 to 2.1 s instead of at most 0.6 s.

**Cause.** A gateway sent no reflected probes while it was alone, so they were [not calibrated](policed-reflection.md) for 500 ms after the other's return.

**Fix.** One of several gateways sends them while it is alone too. If they have slowed down by the other's return, they start again as before, since its own link may be the cause.

**Tests.** `test_a_gateway_calibrates_its_probes_while_the_other_is_down` and `owner_fault_after_standby_start`.

**Cost and limits.** 100 probes a second on each side in that time. The first 500 ms of a new owner are still uncalibrated.
