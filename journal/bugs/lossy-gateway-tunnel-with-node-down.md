# With one node down, a gateway with a lossy tunnel kept the traffic

**Found by** an independent tester (a model), area `connectors`. Rank 2.

**Symptom.** A replica was stopped, and the tunnel link of the gateway that had the addresses lost 20%. The intact gateway never took over.

**Cause.** A node with an impaired link keeps its traffic unless both peers could take it. It applied that rule to each gateway, and so told the faulty one that it was healthy.

**Fix.** The rule does not apply to a gateway while the node has another that is intact.

**Tests.** `test_a_gateway_with_a_lossy_tunnel_yields_while_a_node_is_down` and `lossy_gateway_tunnel_with_node_down`.

**Cost.** If only one node's path to the owning gateway is impaired, the other node gets all of that gateway's traffic.
