# An unused IPv6 address that expires on all nodes stops all traffic (open)

- **Found by** an independent tester (a model), area: the fixes of networks. Script: `unused_ipv6_address_expiry_stops_all_traffic`, which is not in the repository.
- **Symptom.** Every flow of both families loses all packets for 1.8 to 4.2 s. 0.5.0 loses none: [an earlier fix](renumbered-nat64-node-black-holes-flows.md) caused that.
- **Cause,** from reading. The removal of any stable global address is a path fault and ends the sessions, whether or not a peer can forward.
- **Fix.** None was tried. The tester suggests: skip an address that appeared after the sessions' start, and reset them only while a peer forwards.
- **Test.** None.
