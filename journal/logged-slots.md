# Records carry their slot, and an update is ordered by its row

## Problem

A connection costs about 10 us of CPU over three nodes. A model with the product's parser, tracker and indexes gave these savings for changes of the layout, each
by itself and summed over the nodes. Four fifths of the gap to its 1.8 us were code, not layout, but the layout has to be decided with the format.

| Change | Saves in the model (ns) | Built |
| --- | --- | --- |
| The outbound index replaces the mapping table | 330 | [No](record-groups.md#not-kept) |
| Reserved ports and the block's bitmap in the subscriber's line | 260 | [The ports](subscriber-line.md) |
| An update is ordered by its row | 160 | Yes |
| Only the primary schedules expiry | 130 | Yes |
| The primary's slot in each record | 130 | Yes |

The model had one batch at a time, uncontended locks and no snapshot, so it did not have the problems below.

## Ordering a slot's reuse

Replay divides several batches among lanes by subscriber. A slot passes between subscribers, so its removal and its next insertion are in different lanes.

| Option | Verdict |
| --- | --- |
| An insertion waits until the slot is free | Wrong if one round has two insertions for a slot: the second can run first. A round of a quiet log on disk spans minutes |
| The row's sequence number survives its removal | Correct, but a free slot is then a row. After a storm of 20M connections every full snapshot would keep them |
| Rounds shorter than a row's least lifetime | The loader would depend on a rule of the NAT |
| The slot is only a hint beside the key | Needs no order, but keeps the key in every record and the look-up in the code. Replicas could not compare their tables by slot |
| No reuse within a batch, and the insertion says how many batches ago the slot was freed | Chosen. It takes the two bytes in which an update has the row's sequence number |

An insertion whose slot was freed within the round is deferred to the serial phase. The old allocator was a stack, which reuses a slot at once and would have
deferred nearly every insertion. The new one keeps a fifth of the slots before its end free, as far as the table has room, and a cursor goes round them.

A new primary does not know when a slot was freed if it got the state from a snapshot. So a round ends with its epoch.

## The row's lock and sequence number

The model kept both in 8 spare bytes of the slot, which the row of 56 bytes now has. The lock became a bit of the slot's stamp. The sequence number took 16 of the row's 17
spare bits. It identifies a record only within one batch, so once a lane has deferred a record, it defers that subscriber's later batches too.

An update that changes the flags stays with the subscriber, since quotas and permissions are derived from them. So does a SYN, which the firewall and the rate limit judge.

My first version deadlocked: a refused reopening becomes a termination, which looks its row up again and locked it a second time.

## The free slots and the expiry schedule

With common slots, adjacent slots belong to different replay threads, so any array by slot is falsely shared. Therefore the two could not be built apart: replay
writes neither array, and only marks a page of 512 slots, by a store that it skips if the page is marked already. A promotion has no step for this. The sweeper reads a marked page's
rows when it visits the page, which is within a second. The allocator does so on demand, and strides through the pages, since millions of adjacent slots can be in use.

## Nodes that disagree about the slots

Nodes of version 4 have one connection in different slots, and a start with a smaller table moves connections. Both now sort the connections in one way, so nodes at one position
agree without a fetch. A node can still have renumbered alone, if it was started with a smaller table and then with the old one. A record without a key could then
change the wrong row of the right subscriber unnoticed, so each segment carries an ID of the numbering.

## The mapping table

Hashing the outbound index by the inside endpoint puts all flows of one endpoint into one chain, and one endpoint may have 500,000. That needs an overflow structure on the
path of every steady packet, and a measurement of that path. The table is derived, so it can follow at any time.

## Measured

The layout has not made a connection cheaper yet. `connection_benchmark` ran on a busy 32-core machine, with both builds at the same moment and rotated over four CPUs. "After" also has
the subscriber's line and the numbering in the policy.

| Run | Primary before, after (ns) | Replay before, after (ns) |
| --- | --- | --- |
| 1 | 2,397, 2,415 | 1,320, 1,350 |
| 2 | 2,102, 2,030 | 1,194, 1,209 |
| 3 | 2,835, 2,983 | 1,581, 1,579 |
| 4 | 2,704, 2,829 | 1,502, 1,587 |

Against 0.4.0, whose row has 48 bytes and which lacks several later checks, four such pairs were 3% to 36% slower on the primary and 1% to 29% in replay. Callgrind counts 15,230 instructions
for a connection and 9,070 for its replay, against 14,180 and 8,080 shortly after 0.4.0.

I had expected the model's savings to show at once. But the model's replica stored rows, and this one still executes each record: it reads the row three times, to order the record, to get its key and to
run it. And most of that load's mappings are a subscriber's only one, which needs the second row anyway. A UDP refresh takes 24 bytes on disk instead of 32, and a new UDP connection 48 instead of 40.
