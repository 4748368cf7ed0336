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
