# Record groups: a cheaper connection on the primary

## Problem

A connection's life took 15,230 instructions and about 3 us on the primary, and a staged model of the same load took 1.0-1.4 us. The aim was 1.4 us and a third of the
instructions. No function had over 7% of them. A packet that needed the primary was looked up three times, its request and its answer were each copied four times, and
every record had a general `Transaction`, a `RowChanges` of 400 bytes and an atomic append of its own.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where the short path runs | Directly in the burst of the primary's own frames, with a ring of its own; behind the request queue | Behind the queue. A second path would have needed its own order within a flow, expiry and repetition after an election. Estimated from the instruction profile, it would save 500 instructions. Replicas' requests take the same path |
| The second and third look-up | Pass the hash; pass the slot | The slot, in place of the subscriber. It is the same on every node, which the keyed hash is not |
| The short opening | Let the compiler specialize `Transaction`; write it by hand from shared rules | By hand. Flattening had gained 14% earlier. The rules moved to `admission.h` and `port_rules.h`, and the short path refuses nothing, so it has no drop reason or notice |
| Appending | One record at a time; several, under all their locks | Up to 16. A worker that holds a lock only tries others, and commits first if one is taken. That also orders two inputs of one subscriber |
| The order in a group | Sorted by kind, for the branch predictor; as they came | As they came, so that the result equals that of the general path byte for byte. Only the writes of the rows are sorted |
| Held frames | A ring beside the `HoldQueue`; a short form of its frames | The short form: two cache lines instead of five. A later frame of the flow must find the earlier one, so a ring would need the same hash table |

`RecordGroupTest` gives random requests and expiries to two states, and compares the answers, the log's bytes and the digests. I removed each of 27 conditions of the
short path in turn. The first version of the test missed two, a terminated row and a stale block of the second reserved set. It now notices all.

## Each change

Instructions are callgrind's, for one connection of `instruction_load`.

| Change | Instructions | Other effect |
| --- | --- | --- |
| Before | 15,230 | |
| Record groups, the slot in the request and short held frames, together | 9,400 | 3,466 to 2,175 ns, in one simultaneous run on a busy host |
| Rows are loaded in place, the stream's lines and the page ticks are prefetched, and a FIN's checksums have no loop | About -190 | Medians of 2,436 and 2,247 ns in three simultaneous runs |
| A page of ticks is scanned with vectors | -60 | |
| The TCP tracker's steps are inlined | -200 | |
| The hold queue is on a huge page | 0 | One prefetch there had 1.1% of the samples, and then left the profile |
| Pools and classes, which arrived meanwhile | About +500 | |
| Reciprocals instead of twenty divisions, no bit counts, flattened linking | -300 | |

GCC turned `groups == 1 ? offset : offset / groups` into a plain division, and compiled the end of the opening for size, since each early return lowers its estimate.

MEASURED

## Overload

Clients repeat a refused opening, so refusals are most of an overloaded worker's packets. A refused datagram was copied, and judged again after the read barrier, with
a second cache miss. A node that is still the primary of the same epoch at the barrier now drops it unjudged, since no other node can have opened the connection. Updates
stay on the short path while openings are refused. Neither was measured by itself.

## What is left

A third of the instructions is not reached. For one connection of three packets and four records:

| Stage | Instructions |
| --- | --- |
| Parse and look up | 1,040 |
| Hold, request, answer and release, with the rewrite | 2,350 |
| Prefetch | 550 |
| Two updates, of which the TCP rules are 620 | 1,300 |
| The opening, of which the keyed hash is 200 | 1,350 |
| The expiry | 650 |
| Write the rows, link and unlink | 1,250 |
| The rest | 700 |

The model had no flow order, shedding, checksums of FINs, quotas, classes or block tree.
