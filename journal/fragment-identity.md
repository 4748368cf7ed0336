# Which datagram a fragment belongs to

## Problem

The cache keyed a datagram by addresses, protocol and identification, and forgot it when it was complete.

- Fragments 1, 2, 2 left the duplicate waiting. The next datagram with that identification, for another subscriber, released it.
- At 15,000 datagrams/s the identification wraps in 4.4 s, inside the 5 s timeout. One orphan joined the next datagram, whose own
  fragment became the orphan, so splices accumulated: 8.8% after 90 s at 0.5% loss (RFC 4963 describes this).
- An ICMP error quoted the rewritten identification.

## Options

| Option | Result |
| --- | --- |
| A shorter timeout | Only moves the rate at which it wraps, and breaks large datagrams on slow links |
| Keep complete datagrams, and send late duplicates along the old route | The first plan. But a new datagram's fragment can equal an old one: the bench's last fragments are all alike, as are those of zero-filled transfers. They would go to the wrong subscriber. Complete datagrams would also compete with incomplete ones for slots |
| Hold everything until the checksum verifies | Exact, but copies every fragment, needs all of them on one node, and does nothing for UDP tunnels without a checksum |
| Chosen: verify the checksum at the completing fragment; remember recent digests; limit the distance, as Linux does with `ipfrag_max_dist` | The checksum decides after any single loss, the digests after duplicates, and the distance at a wrap without a checksum. No splice in three wraps at 0.5% loss |

What remains is IP's own ambiguity: a datagram that lost two fragments or has no checksum, from a sender that reuses the identification at once.

## The quote

A reversible function of the subscriber's identification would need no state. It cannot be unique among subscribers, nor fit a third
of the values, because the subscriber uses all 16 bits. So a table remembers the originals. Both its write and its read are part of
judging a packet, not of rewriting it, so it does not matter which nodes emit the datagram and the error. Its key includes a
transport field: otherwise a whole datagram that happened to have an allocated value would be "restored" too.

## Cost

A datagram of two 1,000-byte fragments in reverse order took 441, 458 and 659 ns before, and 1,209, 938 and 1,366 ns after
(`measure_fragment_cache`, alternating on an overloaded host). Each fragment is now also summed, and compared with 128 recent digests.
