# Implicit reservations

## The problem

First packets of busy subscribers wait for two disks, and one such wait prolongs a crash's outage. [The margin](reservation-margin.md) ended the waits with extra blocks, and was removed.
A fix must take no block that 0.5.0 would not take.

## Why they wait

A temporary probe in `DiskWaits.DISABLED_PrintsTheWaitsAndTheBlocks` recorded the batch that freed each port, and classified each wait of the unchanged code.

| Load | Sync, ms | Waits | Every free port had an unsynced expiry | The chosen block had one | The block had none | A block was allocated |
| --- | --- | --- | --- | --- | --- | --- |
| Reference | 5 | 6 | 1 | 0 | 5 | 0 |
| Reference | 20 | 50 | 2 | 2 | 45 | 1 |
| Reference | 200 | 2,517 | 41 | 952 | 1,517 | 7 |
| At a quota of 128 | 5 | 28,743 | 11,934 | 51 | 16,758 | 0 |
| At a quota of 128 | 20 | 62,044 | 36,243 | 1,103 | 24,698 | 0 |

So there are two causes. At the reference load most ports had long been free, and only lacked a reservation: 33 blocks with one or two free ports each do not fit two sets of one group.
At a quota, the only free port has often been freed within the last sync.

**Such a port must wait.** A recovery that lacks the expiry restores the old connection, and its inside endpoint can use the port again. No reservation prevents that.
A build that let these ports pass made `PowerLoss.BusySubscribersBindNoPortTwice` bind a port twice.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| A freed port stays reserved | It binds a port twice, as above |
| The same, and a recovery first removes every expired row | It would end all waits. But no packet may use an old mapping until the whole table is swept, also across failovers, and each UDP port would be withheld from TCP for 8,370 s |
| The same, after a durable record that ends the old connection | A second record for each expiry of a busy subscriber, and its openings leave the fast path |
| A spare block while the only free ports have unsynced expiries | A block that 0.5.0 would not take, which is the margin's bug on a smaller scale |
| At the quota, refuse a mapping until the expiry is synced | It turns a wait of 5 ms into a lost packet, and only improves the counter |
| A logged flag that reserves a whole block, while its address is half empty | The block's row has no free bit. It needs two record types, a count for each address, and records that clear the flags as the address fills |
| **The unbound ports of a nearly full group count as reserved** | Chosen. It needs no record and no row, works at any fill, and changes no choice of a port or a block |

## The rule

A group of at least 32 ports is nearly full while at most an eighth of them are unbound. From format level 1, a recovery quarantines the unbound ports of such a group like those of a set.

A mapping needs no wait if its port was unbound, and its group nearly full, in every state from the durable batch on. Two changes start such a period: an expiry that leaves the group nearly full,
and the mapping that makes it so. Each stores the block's row again, unchanged, so the row's batch follows both. Replay and undo keep that batch, so a new primary knows it.
The policy's batch and that of the last loaded snapshot are lower bounds, since a policy can raise the level and a snapshot's difference skips unchanged rows.

`PowerLoss.BusySubscribersBindNoPortTwice` failed in each of three builds: without either store, and without the quarantine.

## Measurements

Waits in simulated time, so the counts are exact. The allocated blocks, the spare blocks, the refusals and the log's bytes are the same as before in all 30 rows.

| Load | Connections | Sync, ms | Before | A sixteenth unbound | **An eighth** | A quarter |
| --- | --- | --- | --- | --- | --- | --- |
| Reference | 670,000 | 5 | 6 | 2 | 2 | 1 |
| | | 20 | 50 | 15 | 8 | 7 |
| | | 200 | 2,517 | 1,751 | 1,065 | 1,012 |
| 64 subscribers with 2,500 mappings | 1,066,000 | 20 | 508 | 409 | 293 | 194 |
| At a quota of 128 | 293,000 | 5 | 28,743 | 22,447 | 14,092 | 12,001 |
| At a quota of 4,096 | 370,000 | 5 | 6,916 | 5,988 | 3,690 | 2,266 |
| A crowded address, 50 mappings each | 152,000 | 20 | 35 | 16 | 7 | 1 |

An eighth has nearly all of the gain at the reference load. **It adds 0.2% to the ports that a recovery quarantines there,** and at most 1.4% in the other rows. The worst case is a seventh of the bound ports, and would be a third with a quarter.
Those ports are withheld from TCP for the longer time.

`subscribers_at_quota_wait_for_disks` still fails, with its limit of 0.7%. Alternated with d399754f on a 32-vCPU VM with a load average of 200, 3.46%, 3.50% and 3.59% of connections waited before,
and 2.24%, 2.06% and 3.32% after. Two earlier runs of the new build had 3.07% and 2.74%.

Not measured: crashes at the full reference load, and the connection rate. Binding or freeing a port now also counts the bits of one word, and in a nearly full group stores a row whose cache line it has written anyway.

## Wrong guesses

- **A freed port only needs to stay reserved.** That was the option left to try after the margin. It overlooks the old connection.
- **A whole block must be withheld from TCP,** since the lost tail can free a UDP port and bind it to TCP. Such a port waits for its expiry, so only the unbound ones count.
