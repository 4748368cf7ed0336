# A router without BFD counted as protection

- **Found by** an independent tester (a model), area: connectors.
- **Symptom.** After an ACL began to drop one router's BFD, BGP returned without it. The group was `protected`, and a crash stopped flows for 2.7 s instead of 0.26 s.
- **Cause.** Any one BFD session counted for its whole side.
- **Fix.** The XDP program records each router's last BFD packet in the state Up. A router whose BGP messages go on for 2 s after that is an impairment, so the status is `degraded`, and the traffic prefers the other nodes. Both times
  are those of packets, so a pause of the node proves nothing.
- **Test.** `test_a_routed_node_whose_router_has_bgp_without_bfd_has_no_traffic`. In the tester's case, sampled 9 s later, the group is `protected` in 0 of 12 samples.
- **Cost and limits.** One more map lookup for each router and probe interval. It shows with the first BGP message after those 2 s. If all nodes lack that session, a crash still takes BGP's hold time.
