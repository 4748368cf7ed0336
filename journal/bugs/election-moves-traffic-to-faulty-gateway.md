# An election moves the traffic to a faulty standby gateway (open)

**Found by** an independent tester (a model), area `connectors`. Rank 2.

**Symptom.** The inside has no `gateway`, and the port of the standby, which is listed first, has a low MTU. After `ftnat switchover` it has the addresses, and loses 73 to 100 of 100 full-size pings. The manual says that the traffic stays.

**Cause.** From reading: a gateway reports the highest epoch of the nodes as its `primary_epoch`, which `choose_forwarders` ranks above a current claim. So the one that sees a new epoch first claims, and of two claimants the lower index wins.

**Fix.** None was tried.

**Test.** `election_moves_traffic_to_faulty_gateway` is expected to fail. It failed 4 of 5 runs. Its control failed 1 of 5 on a contended host, probably because a stall of the owner for 15 ms has the same effect.
