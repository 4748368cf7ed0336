# K36: a flood with forged sources gets everybody's new connections refused

**Found by** the project's [journal](../overload-fairness.md).

**Open, since the NAT cannot fix it.** A flood whose sources are spread over `inside_prefixes` is, packet for packet, the traffic that those subscribers could send themselves. Any rule that passes their
openings passes the flood's. The same holds for forged later fragments, which equal the early fragments of a reordered datagram. A flow that overflows the port's queue loses others' packets before a worker sees them.
Only source validation and policing upstream can tell these apart.

`LoadShedding.AFloodWithForgedSubscribers` is the expected failure.
