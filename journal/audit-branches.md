# Branches in the audit trail

## Problem

0.2.0 named a wrong subscriber, as certain, after a cut-off primary was stopped (113 of 400 lookups), after `state/` was moved
back, and with three clocks that all disagreed. Five earlier fixes had each added a case. The trail made three false assumptions:

- That an epoch and a batch index identify a batch. After a restored state or a recovery, both can repeat.
- That nothing served between two consecutive batches. Another group can, or another copy of the same state.
- That a clean stop's whole log commits.

Also, each epoch started a file and a span. At 300 elections a minute, that would be 432,000 files a day.

## Options

| Option | Assessment |
| --- | --- |
| Merge spans across epochs, and detect contradictions by their times | Not built. A node that has only parts of two histories sees no contradiction |
| Make epochs unique | Not built. They must fit the fence's stamp, and files would still follow elections |
| A branch ID in each batch header, new at a start from disk or a recovery | Chosen. It takes the epoch's field in the trail, so the file format stays, and each old epoch is a branch |

Branches form a tree. A lookup asks each path from the root to a leaf, as it already asked each group, and the code that undid
records at a recovery is gone. No history answers for a time at which it was stopped. That makes a lookup during a stop uncertain,
but this group emitted nothing then. Of 720 lookups in the trails of 0.1.0 and 0.2.0, 717 give 0.2.0's output. The other three
directly follow the removal of a static mapping, and are now uncertain.

A snapshot has neither its branch ID nor its uncommitted batches' events. `state/audit-cursor` has both. Dropping those events
instead would leave a gap on all three nodes whenever the restart commits them.

## What the random schedules found

`tests/audit/audit_schedule_test.cpp` runs the real cursor, trail, backfill, retention, clock vote and lookup on a modeled log.
The first version of this design failed five times:

| Failure | Fix |
| --- | --- |
| A recovery from a cut-off primary commits its tail, although the old branch has other batches with those indexes | That tail is recorded in the new branch |
| A node kept its branch ID when a peer's snapshot had its own position. This had been judged too unlikely to matter, and three of the first 800 seeds had it | Only a load from disk keeps the ID |
| With a large clock error, retention took the current branch for an ancestor of an older baseline, and hid it. This too had been judged unlikely | A span expires only if it is earlier by both error bounds |
| A peer answered a backfill while the records were only in its queue, so the requester counted as a copy | The reply says so |
| A gap or a baseline hid the removal of a static mapping whose last packets left later | Both reach 1.45 s further |

A marker file for a new directory let a node finish its backfill with one peer. It was removed: waiting for both is simpler, and
`protected` needs three working disks anyway.

After these fixes, 4,000 schedules of overlapping faults gave 533,184 certain answers among 1,071,347 lookups, and no wrong one.
In 2,000 schedules of single faults, every packet from a block had a certain answer at the end.

## Clocks

If no two clocks agree, the bound covers all three. An unbounded error was not built: three clocks 110 ms apart would make every
lookup uncertain. Two wrong clocks that agree still outvote the right one.

Two clocks 100 ms apart gave 54,000 spans in a simulated minute, since the bound alternated between two values. Hysteresis in the vote
would not have helped a trail that already has a million spans. So the reader and the writer both merge spans of neighboring bounds
within 10 s, which leaves at most two.

## A stop with a full disk

Deleting a reserve file first was not built: whatever fills the disk can take that space. The stop overwrites a preallocated file and
renames it. It holds 500,000 records; the whole queue would take 128 MiB on every node.
