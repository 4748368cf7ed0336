# With BIRD on one node and FRR on the others, the routers ignored the MED

**Found by** an independent tester (a model), area `connectors`. Rank 2.

**Symptom.** The node with BIRD had all the traffic, and kept it while its link lost every full-size packet.

**Cause.** BIRD announces the routes with the origin IGP, and FRR did with INCOMPLETE. BGP compares the origin before the MED.

**Fix.** `frr.conf` sets the origin IGP. `router.conf` does too, so that the nodes can adopt that change one at a time.

**Tests.** `test_the_routers_use_a_node_whose_routes_have_another_origin`, and with FRR `mixed_daemons_ignore_med`.

**Cost and limits.** Behind other routers, the first FRR node that adopts the route map gets all the traffic until the others do. The packaged `frr.conf` needs VRFs, so only its syntax was checked; the harness ran the same route map.
