# Format 5: one migration for everything that follows

## Problem

Pools, classes, NAT64, explicit mappings, connection records and a cheaper connection each need another row, record or policy. Every format
change so far stopped the group, and so did every release, because a replica executes the primary's inputs and needs its rules. One more inside
prefix lost all state, because a subscriber's index was its rank in the sorted prefixes.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| The connection's row | 48 bytes and a side table; 56 bytes | 56. The slot was already a cache line with 8 unused bytes. A snapshot grows by 15% |
| The policy's encoding | Every member in a tagged section; the old encoding followed by tagged sections | The second. A policy of versions 2 to 4 is then one without sections, and needs no second decoder |
| Old logs | Convert each batch; keep a record without a slot as a form that the loader reads | The second. The header's first 12 bytes and the pool access stay where they were, so the audit events of an old batch need no conversion. A batch of version 5 with such a record is refused |
| The rules ID | A longer batch header; six unused bits of its flags | The flags. I had planned a header of 64 bytes, and then found that the audit cursor stores headers as they are |
| A rules ID of 0 | Means "before format 5"; means this release | This release. Old batches are never executed. With the first, each test that seals a default header would silently have stored rows instead of executing them |
| Block sizes | In each range of addresses; in ranges of their own | Their own. A draining address splits its range of addresses, and need not split this one |
| Growth of a heartbeat | The state summary as a tagged part; a flag for it, and tagged parts after it | The flag. The largest summary fits an MTU of 576 with no byte to spare, so the tag's 4 bytes failed that test. A later part must be left out beside so large a summary |
| A mapping's key | The 32-bit inside address; the subscriber's index or a host's | The index. The address leaves 14 bits for a reference count of up to 500,000 |

A prototype had shown that groups with mixed rules work if a replica stores the logged rows: they passed 32 faults. In one of seven simulated worlds,
node 0 now has another rules ID. Another prototype removed only the hello's check of `max_connections`: the primary outgrew its replicas, and commits never
resumed. So the limit is logged, and the primary's slots stay within those of the limit. The hello still compares the values, since no node yet
tells the others its capacity.

## What the migration from version 4 must keep

Earlier migrations derive a history from the hash key, and treat every batch of a clean stop as uncommitted. Version 4 has both, and overwriting them would
have made a state from before a recovery equal to one after it. Its files can also be damaged in a way that keeps the node from counting as an intact copy;
a new snapshot would hide that, so it has a flag. `tests/fixtures/version4` had only a state directory that a test program had written. It now also has
those of three real nodes.

The fixture's script first expected a collector that was unreachable throughout to get every event that a reachable one had got. After a crash, 0.4.0 delivers
90 of those 100. The expected events are therefore those that 0.4.0 itself delivers.

## The time of the last stop

A snapshot of version 4 with 20M connections of 2M subscribers took 16.3 s to migrate and then 11.9 s to load, on four CPUs of a busy machine, in one run. 0.4.0 loaded it in 11.8 s. The aim is a stop of under
10 s. The migration builds the indexes, which it needs only if there is a log to apply, writes a snapshot, and discards the tables that the start then builds again.

## Not built

Other block sizes and further inside addresses came with [pools and classes](pools-and-classes.md).
Nothing raises the format level yet.
