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

## Measured

`connection_benchmark` ran on a busy 32-core machine (Xeon, 2.1 GHz). The builds of one comparison took turns on each of three CPUs. Figures are ns for a connection.

| Comparison | Build | Primary | Replay |
| --- | --- | --- | --- |
| One connection for each subscriber | Before | 2,273, 2,309, 2,166 | 1,256, 1,290, 1,219 |
| | After, with classes, the vector path and replicas that apply rows | 1,349, 1,355, 1,366 | 699, 703, 709 |
| Eight for each | With the mapping table | 1,191, 1,181, 1,174 | 633, 626, 625 |
| | Without any access to it: a bound, and no working NAT | 1,117, 1,176, 1,132 | 539, 563, 547 |
| Eight for each | `-O2` | 1,205, 1,224, 1,382 | 639, 644, 718 |
| | With `-flto` | 1,194, 1,197, 1,233 | 618, 620, 636 |
| | With `-flto` and the benchmark's own profile | 1,251, 1,304, 1,795 | 677, 700, 864 |

That host is not the limit that counts. On a quiet 32-core machine (EPYC), an early version was offered 1.4M connections/s of `connection-rate.toml` with 4 workers, and accepted 0.75M.
At 2M it accepted 0.36M and 0.15M: the repeated openings multiply the packets once refusals begin. In the first run's profile, an accepted connection with its five packets took about 2.4 us of
the workers, and a prefetched line about 30 ns. 2M a second needs under 2 us.

## Not kept

| Change | Why |
| --- | --- |
| The mapping table merged into the outbound index | Removing the table altogether saves 40 ns on the primary and 80 on each replica. A merged index would get only part of that: it must still read the rows of an endpoint, and needs an overflow for an endpoint with many flows, which every steady packet would have to test |
| The block's bitmap in the subscriber's line | Not built or measured. It would save one of an opening's eight lines, and an expiry's only if the port is in the current block. The counts for each protocol now use those bytes |
| `-flto` | 1-2% in the two undisturbed pairs, and every test program would link slowly |
| Profile-guided optimization | It was slower. The cause was not found |
| `-march=x86-64-v2` | Within the noise. The three bit counts that it would have helped are gone instead |

## Overload

Clients repeat a refused opening, so refusals are most of an overloaded worker's packets. A refused datagram was copied, and judged again after the read barrier, with
a second cache miss. A node that is still the primary of the same epoch at the barrier now drops it unjudged, since no other node can have opened the connection. Updates
stay on the short path while openings are refused. Neither was measured by itself.

## What is left

A third of the instructions is not reached: there are 9,050, and were 9,180 before the vector path. Of those, for one connection of three packets and four records:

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
