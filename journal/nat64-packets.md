# NAT64's packets: one rewrite at release, through a stand-in address

## Problem

A held frame must stay unmodified, and an IPv6 host's first packet has no host ID yet. So the translation cannot
precede the state machine. It must also serve hairpins in four combinations of families, ICMP errors with their
quotes, and fragments.

## Options

| Option | Cost |
| --- | --- |
| A rewrite for each pair of families | Ports, the TTL, the MSS clamp, quotes and the two legs of a hairpin, each four times |
| Convert to IPv4 at release, run the IPv4 rewrite, convert to IPv6 if the receiver needs it | Two passes over the headers |

The second was chosen. Only a steady TCP or UDP packet has a one-pass rewrite for each direction, and
`Nat64.RewritesSteadyPacketsInOneStep` holds it to the same bytes. `Packet` did not grow: the family and the host are read
from the frame.

The payload never moves. An ICMP error that quotes a fragment grows most: 20 + 20 + 8 bytes, which is the headroom.
A ring descriptor had no free bit. Its buffer index gave two (2^20 buffers, where the bench uses at most 786,432). They
encode "at the buffer's start", "20 bytes before" and "see the buffer's metadata", so a random mix of families takes no branch.

## Against tayga 0.9.2

`TaygaTest` sends 182 packets through both. Wherever tayga emits something, the bytes are equal, except for the
identification and DF of an unfragmented IPv4 header.

| Difference | ftnat follows |
| --- | --- |
| The identification and DF of IPv4 | RFC 7915, 5.1: a generated identification, and DF only above 1,260 bytes |
| tayga drops IPv4 UDP without a checksum | RFC 7915, 4.5, option 2: compute it |
| tayga drops parameter problems with a pointer, in both families | RFC 7915, 4.2 and 5.2, with figures 3 and 6 |
| tayga drops "address unreachable" | RFC 7915, 5.2: host unreachable |
| tayga drops ICMPv6 errors that quote an echo reply | RFC 7915, 5.3: the quote is translated like any packet |

Both drop fragmented echo: only ICMPv6's checksum covers the datagram's length, which a first fragment does not tell.

## Where ftnat leaves the RFC

- A source route with hops left is dropped without the ICMP error that 4.1 and 5.1 recommend.
- An RFC 4884 extension that does not fit is omitted. Section 4.2 would truncate it, which breaks its checksum.
- An atomic fragment gets a generated identification. Section 5.1.1 copies the host's, which could collide with
  another host's behind the same address.
- A destination with a non-zero suffix is refused, where RFC 6052 would ignore the suffix. No reply could come from it.

## Fuzzing

`ipv6_packet_fuzzer` edits valid frames, since mutation alone seldom finds the prefix or a consistent quote. Under libFuzzer it found two faults
within a minute each, both from a later change of the IPv4 parser: GRE reached a table that ends at UDP, and the two parsers gave an echo reply
different keys. The 2,000 seeded inputs of the test suite had passed before that change. After the fixes, 702,616 inputs passed.

## The bench

Teaching the generator IPv6 would have doubled its branch-free frame builder, and slowed IPv4 workloads. A decorator of the
ring plays each IPv6 subscriber's CLAT instead, and writes the longer header into the headroom.
`Ipv6Frames.ConversionRestoresACorrectFrameAndNoOther` changes each byte of each kind of frame, to show that it hides nothing.
