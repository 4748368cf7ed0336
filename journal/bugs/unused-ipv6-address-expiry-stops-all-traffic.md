# An unused IPv6 address that expires on all nodes stops all traffic

- **Found by** an independent tester (a model), area: the fixes of networks. Script: `unused_ipv6_address_expiry_stops_all_traffic`, which is not in the repository.
- **Symptom.** Every flow of both families loses all packets for 1.8 to 4.2 s. 0.5.0 loses none: [an earlier fix](renumbered-nat64-node-black-holes-flows.md) caused that.
- **Cause.** The removal of any stable global address was a path fault and ended the sessions, whether or not a peer could forward.
- **Fix.** The node records its addresses whenever it gains a next hop, as at a session's start, and resets the sessions only once all of those have gone. BIRD's next hop is then among the removed ones.
  Skipping only addresses with a lifetime would have left the bug for a second static one. Resetting only while a peer forwards fails if all nodes decide at the same moment.
- **Test.** `test_the_removal_of_an_unused_ipv6_address_restarts_no_session`, which failed first. The script now loses 0 of 43,152 datagrams in three expiries.
- **Cost.** If the used address is one of several and is removed, the node does not notice, as in 0.5.0.
