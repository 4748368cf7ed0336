# K11: one lost fragment gives a subscriber another's bytes

**Found by** the manual, which admitted narrower cases; an independent tester (a model), area `packets`, showed it with one loss.

**Symptom.** A datagram lost its last fragment. Its sender reused the identification toward another subscriber, and the second fragment overtook the first.
Those 1,480 bytes went to the first subscriber.

**Cause.** The checksum was verified only at the fragment that completed a datagram. Every other later fragment left as soon as any route was cached,
and held fragments left with any first one.

**Fix.** A later fragment leaves toward a subscriber only once its datagram is complete, has exactly its stated length, and has the right checksum. The length
is the last fragment's end and the UDP header's, which must agree. Reports between nodes carry the sum of each node's fragments, so each node verifies the whole
datagram without seeing the others' bytes. Outbound fragments still leave at once: their key has the subscriber's address.

**What cannot be told apart.** Fragments of two datagrams with the same addresses, protocol and identification, within the cache's time and distance limits, that together
tile exactly one length, if

- the first fragment is UDP without a checksum; or
- the mix happens to have the right checksum: one in 65,536 for unrelated payloads.

No field then differs from those of one reordered datagram, which RFC 4787 REQ-14 requires to pass. `FragmentIdentity.DatagramsOfOneLengthWithoutAChecksumMix` is the expected failure.

**Tests.** `FragmentIdentity.NoLossOrOrderMisdeliversAFragmentWithAChecksum` and `FragmentIdentity.TheUdpLengthSeparatesDatagramsWithoutAChecksum` fail without the fix.
`FragmentIdentity.EveryOrderPassesOnAnyNodes` guards the other side.

**Regressions of the first fix,** found by an independent tester (a model), area `packet fixes`. With the link between two nodes cut, neither learned the other's sum; now a node that has
verified the datagram tells both. Two datagrams of 64 KiB in one shard evicted each other; now a shard may exceed its share until the cache holds 16 MiB, and copies do not time out while others leave.
`TheFirstFragmentsNodeVerifiesForTwoThatDoNotHearEachOther` and `InterleavedLargeDatagramsPassInOneShard` cover them.

**Cost.** Inbound middle fragments are copied, and wait for the rest. A datagram whose fragments are duplicated across two nodes may be dropped. A report grows from 56 to 64 bytes.
