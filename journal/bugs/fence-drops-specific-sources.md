# The packaged fence dropped sources that an inside router has a longer route to

**Found by** an independent tester (a model), area `connectors`. Rank 2.

**Symptom.** With no fault, the inside routers had a route to one of the operator's subnets. They fenced every "fragmentation needed" error from there, and a TCP upload hung while the group was `protected`.

**Cause.** The fence looks the source up in a copy of all of the router's routes, where any longer one hides the nodes' default route.

**Fix.** It also looks in table 1006, which has only the default routes of BGP neighbours. Marking the nodes' routes in the template's import filter was rejected: an operator's own filter would replace that one, and fence every node.

**Tests.** `test_the_fence_passes_a_source_that_an_inside_router_has_a_longer_route_to` and `fence_drops_specific_sources`.

**Cost.** The routers need one more `ip rule`. Without it the fence works as before, since that lookup then uses the main table.
