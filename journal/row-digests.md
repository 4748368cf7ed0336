# Comparing the nodes' rows

## Problem

A replica that stores the logged rows takes them on trust, and even one that executes notices a wrong row only if a record reads it. A flipped bit could stay until that node became the primary.

## How to get a common batch

| Option | Verdict |
| --- | --- |
| A running sum of row hashes, updated by each write | Misses memory errors, which bypass the writes, and costs each write two hashes |
| A fourth snapshot capture, armed at an agreed cut | Exact, but each write checks one more capture and saves pre-images. Replicas must learn the cut before they pass it, which needs a record in the log. Cold replicas pass it by a snapshot |
| A digest for a range, of the rows that have not changed since a cut | The two nodes leave out different rows, so the sums differ. Exchanging bitmaps first takes two round trips, and a third to find the row |
| **A 16-bit digest for each row, 0 if it has changed since the cut** | Chosen: one message type, and nothing on the writers' path |

It sends 2 bytes for each slot, about 3 MB/s for the reference load, whose log has 76. A row that changes within the 10 ms between the two readings is left out of that pass, and a new
seed gives a hidden difference, one in 65,536, another chance. The interval of 25 s has two passes within a minute.

## What could have raised false alarms

- A primary's worker logs a record before it writes the row, so a committed batch may not be in the rows yet. A reading waits for the running bursts, as a snapshot does.
- A deposed primary's lost tail has batch numbers that later commit with other contents. A reading is void if a tail was lost meanwhile.
- A snapshot that replaces rows does not touch one that changed and changed back. Its stamp then claims a value for cuts at which it had another. So a node's last snapshot bounds the cut from below.
- Therefore two cold replicas seldom have a common cut. The second peer only has to share the first one's value of the row.
- The batches of reserved ports may differ between nodes, and are not hashed.

In the simulator four of eleven seeds compare every 50 ms, and any differing row is a violation. 1,600 such seeds with 17,294 faults and 1,017 truncations, and 500 of the recovery histories, had none.

## Who decides

A node judges only itself, so no message can make another discard its state. It asks one peer, and the other only about a difference, which reads each row twice in an interval instead of three times.
It discards its state only just after both peers have answered from usable rows. A primary reports an impairment instead, which the group protocol already answers with a handover.

Two replicas with the same bug outvote a correct primary, and the alert fires.

## A copy is no second vote

At first, a replica that had fetched a wrong row from the primary gave it two votes, and the third node discarded the only right copy. That cannot be told from a wrong row of the third node
that is older than the fetch, so the right result for both is a tie. A test had asserted the repair in the second case.

| Option | Verdict |
| --- | --- |
| A fetched node abstains until it has compared itself with the third node | It forgets that in a clean restart, and its source may have been a copy too |
| Each node remembers which load of each peer it has matched | It needs passes against both peers, and two cold replicas have no common cut |
| **A node can be outvoted only if it has matched either peer since both last loaded their rows** | Chosen: one batch index in the answer, and one in the checker |

The price is that an error within two passes after any node's restart is only reported. A cold standby's increments copy rows too, but counting them would prevent every repair.

## Indexes and counters

The comparison left out the indexes and the traffic counters (K8). A lost index entry drops a live connection's packets, and a wrong mapping or port bit can bind a port twice.

| Option | Verdict |
| --- | --- |
| Compare digests of the indexes | Each node has its own hash seeds, and the order of insertion decides the buckets |
| Rebuild them beside the live ones | It doubles their memory, and needs a frozen table |
| **Look up each row in its own node's indexes** | Chosen. It needs no peer and no vote, and adds nothing to a writer. It finds a missing or changed entry, but no wrong count |
| Compare the counters at an agreed batch | The dispatchers of two nodes would have to stop at it, and a cold replica passes it by an increment |
| Compare only counters that stood still | It never checks a busy subscriber |
| **A parity byte in each total, in the top of its packet count** | Chosen. Only a carry computes it, which is one addition in hundreds, and it takes no memory. A carry keeps a parity error, or it would hide it. The count wraps at 2^56 packets |

The mappings need the subscriber's lock, which a service thread should seldom hold, so a pass looks up a sixteenth of a large table: 32,000 rows a second at 20M, and every row within 7 minutes. The lock is only tried.
`IndexCheckTest` corrupts each of the six on a primary and on a replica, and `CounterParity` flips each bit of a total.

## Counts, allocators and NAT64

A recount of a subscriber's connections takes a pass, during which a busy one changes. Adding the counts to the compared digests would need the subscriber's lock for every row, and a level. So each check reads only what one lock covers:

| State | Check |
| --- | --- |
| The reference count of a mapping or a permission | A copy of its low byte, in the bucket's four spare bytes. An error in a higher bit only keeps the port, unless the mapping has 256 connections |
| A subscriber's port counts, its blocks' bitmaps and its tree of blocks | They must add up, for up to 256 groups of ports |
| Its connection counts | Bounds between them and the count of all unverified connections, which are exact while that is 0 |
| The bitmap of free blocks | Taking a block asserts that its row has no owner, so the node stops instead of binding a port twice |
| The slot allocator | It already read the row before it used a slot |
| The NAT64 indexes | Each connection's host and each prefix is looked up, and their counts must not be 0 |

`IndexCheckTest` has seven more corruptions, and `BlockBitmapDeathTest` the bitmap's.

Not covered: the exact value of a host's or a prefix's count, the counts of a whole address or table, and a counter's delta. An error in those leaks or refuses, except that a host's count that is too low frees the host early. A snapshot that copies a wrong total before the next pass gives it a new parity.
A row that is wrong on all three nodes, because the primary computed it wrongly, is found only if a replica executes its record.
