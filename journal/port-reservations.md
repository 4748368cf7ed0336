# Reserved ports

## Problem

The [recovery reserve](power-loss.md) kept a lost log tail's ports from others only while an address was under a third
full, and the tail's block allocations never reached the audit trail. On an address that is three quarters full,
`OperationsPowerLoss.ACrowdedAddressBindsNoLostPortAgainAndLosesNoAuditRecord` makes f00ffe8 bind 10 lost ports again, and
`ftnat lookup` says "no subscriber" for a port that had carried a packet.

The rule that is exact: a port carries no packet until two disks have a record that sets it aside, and a recovery
quarantines every port that is set aside or bound. The work is in making that cost nothing. The stated load has 16.5M
blocks, 2M subscribers and 200,000 new connections a second, and its busiest subscriber opens about 770 a second.

## Where the reservations live

Only the last option was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| A bitmap in each block's row | The slot doubles from 32 to 64 B: 528 MB, or 26 B for each table entry |
| A list of ports in the subscriber's cache line | 16 spare bytes are 8 ports: 10 ms for the busiest subscriber |
| A count, with ports taken in a fixed order | A port that the tail frees, and a block that it returns, both shift the order. Each repair needed another, and first fit reuses a freed port at once |
| Whole blocks: quarantine every free port of an owned block | Each subscriber needs a second block after a recovery, so a pool above one half refuses connections |
| Spare blocks that belong to an address, not a subscriber | Exact for ports, but the audit record of who got the block is still in the tail |
| Spare blocks that are audited only at their first use, and all at once at a recovery | Keeps idle subscribers out of the trail, but needs millions of backdated records, and a second power loss during them |
| **Two bitmaps of one 64-port group each, in a 64 B row for each subscriber** | Chosen: 134 MB, one more prefetched line for a new mapping, and one more record for each 8 to 64 mappings |

The price is entropy in large blocks: successive mappings come from the same 64 ports. With the default block size nothing changes.

## What a packet does when it has no reservation

| Option | Why not |
| --- | --- |
| Create nothing until a reservation is synced | One subscriber gets at most 128 ports for each sync, and 2 with a block size of 1 |
| Translate it, and hold it like a packet that waits for commit | The hold limit of 250 ms is tied to when ports are freed, and is shorter than a slow disk. Every later packet of the flow needs a second batch number on the fast path |
| **Bind any free port, flag the connection, copy the packet, and judge it again after the sync** | Chosen. A burst of any size waits for one sync. The flag shares the test for a terminated connection, so the fast path has no new instruction |

Whether a connection waits is a logged input, so replay needs no knowledge of the disks. The copy keeps a stalled disk from
tying up the port's buffers.

## The quarantine is lazy

A recovery changes only a generation number. A block's ports are recorded just before the block next changes, which is exact
because nothing else has touched them. Walking all blocks at the barrier would have run on the link thread, or changed the
state before the barrier was in the log. The generation has five bits, so a recovery picks one that no owned block has.

## Idle subscribers

A used block is still returned at the end of its quarantine, and its subscriber reserves in a fresh one at once. Keeping the old
block would have saved two records, but would tie a subscriber to the same ports for ever.

Spare blocks stop at half of an address. Above that each block taken on demand returns one spare block, so they are gone
before the address is full, and no refusal needs a search. A recovery pins the spare blocks, which is the reason for one half
and not more.

## Cost

`ftnat bench workloads/kenmare.toml --duration 15`, alternated with f00ffe8 on a 32-vCPU AMD EPYC VM. The new column also has
the first of the other fixes to the state machine, and the fair dropping under overload.

| | f00ffe8 | With reservations |
| --- | --- | --- |
| First packet's median, us | 48.6, 50.7, 48.1 | 49.7, 49.2, 46.6 |
| Connections that waited for a disk, of 3.0M | | 0, 0, 0 |
| Log, MB/s | 65.9, 65.7, 65.9 | 67.1, 67.1, 67.2 |
| Bytes for each table entry | 234 | 241 |

## Wrong guesses

- **The batch of a reservation is part of the decision.** With it in the decision hash, `ReplayTest` failed: it merges batches,
  and was right to. The batch only tells a primary what to wait for, like a row's own batch.
- **Spare blocks are invisible.** They made half of all new static mappings conflict, kept draining addresses from retiring, and
  showed as `Draining 13509 port blocks`. They now give way to the first two, and have their own count.
- **A batch's releases come before its allocations.** A spare block has no quarantine, so either order occurs. The audit events
  are now sorted by the address's sequence number.
- **The hold queue has room for the replies.** A sync releases many first packets together, and their replies, which change state
  too, arrived together and overflowed it: 2,000-3,500 packets in 3 of 8 small warm-ups on a busy machine. A worker with a full
  hold queue now leaves frames in the port for up to 20 ms, and 8 of 8 warm-ups lost none.
- **Only spare blocks need to give way.** A block taken for reserved ports stops being spare with its first mapping, and its
  subscriber kept reserving in it. On one address, 907 subscribers with 40 mappings each joined over 200 s. f00ffe8 used 907
  of 1,008 blocks and refused nothing; reservations used all, and still refused 12% of new mappings after 500 s. Above one
  half, a subscriber now reserves only in as many blocks as its mappings need, and the record logs that unlocked test.
  That gives 907 blocks, and no refusal or disk wait (at a sync every 50 ms) after 500 s. Over the whole run 0.04% were refused,
  because the address filled faster than the surplus blocks' 120 s quarantine.
- **Taking a block is the only moment to return a spare one.** During a recovery quarantine that fails, and a full address takes
  no more. With blocks of up to 16 ports nothing else touches a spare block, so half of the address stayed spare. The idle
  reserver now returns them when the quarantine ends.

## The cost in a connection storm

At the stated load nothing showed. At 2M new connections a second, `connection-storm.toml` went from outages of 37, 32 and 39 ms
to 1,241, 1,198 and 149 ms, alternated with f00ffe8. The log grew from 146 to 172 MB/s: one record for the last ACK of each
handshake, and one for each set of reserved ports. They were not measured apart.

| Share of 32 CPUs during the storm, by `perf` | f00ffe8 | With both |
| --- | --- | --- |
| The three followers | 15.2% | 19.7% |
| The three disk logs | 1.6% | 2.5% |

The bench gives these threads 12.5% of the CPUs, and the excess preempts the primary's workers. f00ffe8 was at the edge already:
its one profiled run had 565 ms. The added time is spread thinly; no new function has over 0.6%.

| Attempt | Result |
| --- | --- |
| Prefetch the blocks of both sets, copy the disk log in runs, inline the hashes | No gain outside the noise: 289, 1,453 and 2,146 ms against 42, 37 and 43 |
| `--workers 12`, to leave CPUs for replay | The bench gave them to the generator: 1,482, 1,531 and 2,773 ms against 125, 35 and 60 |

[Replay's CPUs](replay-cpus.md) continues from here.
