# A cached path MTU keeps a repaired tunnel impaired (open)

**Found by** an independent tester (a model), area `connectors`. Rank 3.

**Symptom.** A router on the tunnel of one node answers "fragmentation needed" for 3 s. The group is still not protected 45 s after the repair. Without those answers it is after 2.5 s.

**Cause.** `DataSocket` sets `IP_PMTUDISC_DO`, so the kernel refuses the full-size probes until its cached path MTU expires, by default after 10 minutes.

**Fix.** None was tried.

**Test.** `path_mtu_outlasts_tunnel_repair` is expected to fail. It failed 2 of 2 runs, and its control passed 2 of 2.
