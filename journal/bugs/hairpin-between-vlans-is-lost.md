# A hairpin to an on-link subscriber of another VLAN was lost

- **Found by** an independent tester (a model), area: network. Script: `open-network/hairpin_between_vlans_is_lost`.
- **Symptom.** 0 of 20 arrived.
- **Cause.** The receiver was resolved with the sender's tags.
- **Fix.** A frame to an inside neighbour that is unresolved in its own VLAN takes the tags of the VLAN in which that address has answered last. The gateway is excluded, since each VLAN may have another router with that address.
- **Test.** `test_a_hairpin_reaches_an_on_link_subscriber_of_another_vlan`.
- **Cost.** None for a resolved neighbour. Such a frame takes one more lookup in an ordered map.
- **Not covered.** A receiver that no node has learned, because it has neither asked for the group's address nor received a packet for five minutes. Asking in every VLAN would multiply a scan's ARP requests by up to 256. `tests/known_bugs/hairpin_to_silent_subscriber_is_lost` is its expected failure.
