# Pools and classes

## Problem

A group had one pool and one policy, and its inside prefixes, filtering and block size were fixed by the hello. More subscribers needed a stop, and
fewer, or another block size, a new group.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where a steady packet finds its class | Look up the subscriber; store the class in the row | The row. A steady packet reads one more byte of a line that it has, and indexes a table of timeouts. Only an opening searches the class map |
| A connection whose subscriber changes its class | Follows the new class; keeps the old one | It keeps the index and the filtering of its opening. Replay and snapshots then need no policy to rebuild the permissions, and a reload touches no row |
| A class's index | Its position in the file; kept by name | By name. A removed class's index means the default class, and is reused only when all 255 are taken and no row has it |
| A removed subscriber's index | Reused after it has drained; never reused | Never. A counter, a held frame and a cached route all carry the index without a generation, and each would need a proof that it is gone. All private address space fits the limit of 2^26 |
| A removed inside prefix | Ends its connections; drains | Drains, like an external address. The primary retires the range in a policy batch |
| Another block size for an address in use | Convert the blocks; apply to added addresses | Added addresses. A block is the unit of the audit trail, so a conversion would have to release and allocate each |
| Room for light subscribers | Pair fewer subscribers with an address; a fixed reserve | The last sixteenth, for holders below an equal share. Pairing happens before anyone knows who is heavy |
| Memory for permissive filtering | Always allocated; committed by the first policy that needs it | The second: about 24 bytes an entry, which a strict group does not pay |

## The defaults that came with them

| Question | Options | Choice |
| --- | --- | --- |
| UDP fills a household's quota | Separate totals for each protocol; a default for UDP below the total | 15/16 of a total above 256. The total keeps its meaning |
| Where the MSS is clamped | In the rewrite of every packet; where a frame is released | At the release. A SYN is never steady, so the fast path has no test for it |
| When a RST may answer a segment | At once; with the released refusal | With the refusal. A replica that has not replayed a connection would otherwise reset it |
| How a replica learns that a rule rejects | A flag in the answer; a drop reason of its own | A drop reason, which the counters need anyway |
