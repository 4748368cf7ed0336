# A cached path MTU keeps a repaired tunnel impaired

**Found by** an independent tester (a model), area `connectors`. Rank 3.

**Symptom.** A router on the tunnel of one node answers "fragmentation needed" for 3 s. The group is still not protected 45 s after the repair. Without those answers it is after 2.5 s.

**Cause.** `DataSocket` sets `IP_PMTUDISC_DO`, so the kernel refuses the full-size probes until its cached path MTU expires, by default after 10 minutes.

**Fix.** `IP_PMTUDISC_PROBE` ignores that cache. The group was protected 2.3 s after the repair.

**Test.** `path_mtu_outlasts_tunnel_repair` failed 2 of 2 runs without the fix, and passes with it. CI has no test.
