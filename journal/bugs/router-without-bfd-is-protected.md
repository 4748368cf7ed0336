# A router without BFD counted as protection

- **Found by** an independent tester (a model), area: connectors.
- **Symptom.** After an ACL began to drop one router's BFD, BGP returned without it. The group was `protected`, and a crash stopped flows for 2.7 s instead of 0.26 s.
- **Cause.** Any one BFD session counted for its whole side.
- **Fix.** The XDP program records each router's last BFD packet in the state Up. If a router's BGP messages go on for 2 s after that, the node's status is not `protected`. Both times
  are those of packets, so a pause of the node proves nothing.
- **A first fix failed.** It made that an impairment. On all three nodes it then hid a real one, whose traffic never moved, as an independent tester (a model), area: links, showed: 22 and 24 of 64 flows lost every full-size outbound packet. It now changes only the status.
- **That reopened the bug for a replica,** as the same tester showed. `ftnat status` printed the primary's `protected`, and that replica's power loss cost 2.1 s instead of 0.26 s. The summary then included a replica's reason, but the primary's `ftnat_protected` stayed 1, so no alert fired.
- **Final fix.** A heartbeat flag carries it to the primary, whose verdict the replicas repeat. Earlier versions ignore the flag.
- **Test.** `test_a_router_without_bfd_is_reported_and_hides_no_impairment`. In the tester's case, sampled 9 s later, the group is `protected` in 0 of 12 samples.
- **Cost and limits.** One more map lookup for each router and probe interval. It shows with the first BGP message after those 2 s. A crash still takes BGP's hold time.
