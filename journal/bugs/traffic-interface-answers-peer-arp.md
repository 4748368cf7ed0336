# The first start took a minute if the peer network shared a traffic segment

- **Found by** a model, area: network (K43).
- **Symptom.** The group was not protected after 30 s.
- **Cause.** Before ftnat raised `arp_ignore`, the traffic interface had answered a peer's request for the peer address. That entry stayed, and the XDP program took the packets.
- **Fix.** After raising it, a node or gateway sends a gratuitous ARP request for each address of its other interfaces.
- **Test.** `test_a_first_start_corrects_the_peers_that_a_traffic_interface_has_answered`.
- **Cost.** One broadcast for each address, at the first start.
