# Port blocks and the pool's locks

Only the chosen side of each was built.

| Question | Choice | Why |
| --- | --- | --- |
| Who owns a block in quarantine? | Its subscriber, who may use it again | If it went back to the pool, a subscriber whose usage oscillates around a block boundary would take a new block each time and could exhaust its address within one quarantine. It also makes pool accesses and audit records rarer |
| One lock for the pool, or many? | One for each external address | A block is taken from the subscriber's own address, so nothing else is read |
| How is a new subscriber's address chosen? | The emptier of two, without a lock; the result is logged as an input | Otherwise every address that was looked at and found full would need a lock and a sequence number in the record |
| Separate port spaces for TCP, UDP and ICMP? | One bitmap for all | The quota counts all protocols together, and a block row stays at 32 B. A full pool has a third of the mappings that separate spaces would allow |
| Are mappings rows? | No, reference counts derived from the connections | They need no snapshot and no timer. The cost is that a mapping outlives its last connection's deadline until the sweep, up to 1.4 s |
| What does a reload do with a removed address? | Its subscribers take new ports from another address | Keeping the pairing would never drain a subscriber who is never idle |

## Two ways in which replay diverged

Both were found by reading, and each has a test that failed first.

**Filter permissions** were keyed by subscriber and external port. While an address drains, a subscriber can have one port
number on two addresses, and the shared entry kept the inside port of whichever came first. After a snapshot that order is
the order of the slots. The key now has the external address's index in place of the subscriber. Permissions are derived, so no
format changed. An older log replays differently only where it admitted a connection through the other address's
permission, which a replica of that release could refuse too.

**Slots.** Replay may run a batch's creations before its removals, and had 40% spare slots for that. A batch can replace
all of a small table. Tables of up to 131,072 connections now have over twice their limit, and larger ones 92,000 slots
more than before, for about 8 MB. Making such a record wait for a slot was not built: it adds a third kind of dependency to
the replayer for a case that the default size cannot reach.

**Left as it is.** An outbound RST marks a connection as used by the subscriber, against RFC 7857 section 7.1. The flag is
in the decision hash, so a correction changes how old logs replay.
