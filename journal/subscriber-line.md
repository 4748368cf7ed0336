# What shares the subscriber's cache line

## Problem

A new mapping read and wrote three lines for its port: the subscriber's, its reserved ports, and the block's. [A model](logged-slots.md) saved 260 ns over three nodes with
all three in one line. But its line had no paired address, rate limit, block tree or quotas, and classes will need counts for each protocol there too.

## The bytes

| Contents | Bytes | Needed by a new mapping |
| --- | --- | --- |
| Stamp | 8 | Always |
| Sequence number and paired address | 8 | Always |
| First set of reserved ports | 16 | Always |
| Lock, counts and the root of the block tree | 32 | Most of them |
| The current block's bitmap | 8 | Always |
| Second set, unsynced batch, active tick | 32 | One in eight or fewer |
| Arrival times of the rate limit | 16 | Only with a limit, which is off by default |

That is 120 bytes, so no layout has everything in one line.

## Decision

The first set and the arrival times change places, and the rows keep their sizes. One bit says whether there is a second set. A mapping that leaves a port in the first set, in an
allocated block, neither reads nor writes the second row. A subscriber's first mapping does, and so does every mapping of a group that has had a recovery, whose quarantine rows depend on both sets.

The other 32 bytes of the line are derived, so they can change without a format. They have room for the rest: the lock (1), the root (4), the bitmap (8), three counts of connections and the
unverified ones at 19 bits each and three of ports at 17 (16), and the terminated ones (3). The count of blocks and the time of the next notice then move to the 8 free bytes of the second line.

The bitmap has not moved. The general transaction reads the block's line anyway, for its owner and its flags, and the sweeper reads the bitmap without the subscriber's lock. It pays only with
a specialized opening.
