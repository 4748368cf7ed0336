# K120: a subscriber gets two external addresses after a reload

**Found by** an independent tester (a model), area `packets`.

**Symptom.** One reload removed an address and the next restored it: 52 of 52 subscribers with a mapping on it got their next mapping on another.
A reload added static mappings for subscribers that had only a quarantined block: 30 of 40 then used two addresses.

**Cause.** `paired_address` was trusted, although a spare block sets it too, and only a subscriber's first block looked for a static mapping.

**Fix.** `PortTransaction::update_pairing` derives the pairing from the mappings, for each new one: a subscriber stays on an active address on which it has a
dynamic mapping. Without one it moves to its static mapping's address, and does not leave that for its load. The same mistake refused a subscriber with
`address_exhausted` whose only mappings were on a draining address; it may now take any address.

**What no rule can pair.** Existing mappings never move. So a subscriber has two addresses while it keeps mappings from before an address's removal
and from after it, or from before its static mapping. A static mapping's address that has no block left for the subscriber is not waited for:
refusing would take all service from the subscribers of a file with thousands of static mappings on one address.

**Tests.** `PoolReload.ARestoredAddressKeepsItsSubscribers`, `ANewStaticMappingPairsASubscriberWithoutMappings` and `AMappingOnARemovedAddressPairsNoSubscriberWithAFullOne`.

**Cost.** The first mapping after such a move has no reserved port, and waits for one sync.
