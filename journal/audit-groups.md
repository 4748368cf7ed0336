# Audit files of several groups, and copying a long trail

## Problem

A node without state could not know whether it would join its old group or a new one, so it archived its files and copied the
whole trail again. Archives were never copied, so a replaced node was certain of "no subscriber" for an earlier group's time.
A node with the stored state of an earlier group would have mixed the two.

With 150,000 files a node was never backfilled (`OperationsAudit.NodeWithVeryManyFilesIsBackfilled`): it read its directory
after it had connected, for longer than the peer waits for a request.

## Identifying a group

| Option | Assessment |
| --- | --- |
| Compare spans with a peer's | Exact only at an epoch's first batch, which a node may lack. Kept for archives without a label: the time of the bootstrap matches them |
| An ID in each batch header | Eight more bytes in every batch, and nothing for the logs of 0.1.0 |
| A hash of the policy's hash key | Chosen. A bootstrap already chooses it at random, and every stored state has it |

The cost is that a node knows its group only once it has a state. Until then its batches wait in the trail's queue, and its
backfill starts after the snapshot fetch instead of beside it.

## The backfill

Reading the directory first was not enough. The peer's own listing, or one large file on a slow disk, can also exceed the 2 s
limit, and so can a requester that syncs each file while the peer's send buffer is full. So a reply is bounded, the requester
writes only after the channel has closed, and the peer sends keepalives while another thread reads. Spans of sealed files are
cached. At most four replies run at once, so that a disk that hangs cannot take the channels that snapshots need.

Two nodes copied 150,000 one-record files from the third at the same time in 98 s, once, on one virtual disk and 32 cores with a
load average near 40. Each file takes two syncs, on 16 threads.

The first version of the test passed on the old code, even with 400,000 files: a node that stopped cleanly catches up from the
log and needs no backfill.

## Other certain and wrong answers, found by reading

- A block record after a gap settled the answer, but the gap can hide a static mapping on a port of that block. A replaced node
  has such a gap until its backfill ends. `group.json` therefore lists the ports that have had a static mapping.
- Retention dropped a removed static mapping and kept the block around it. Such a baseline is now marked lossy.
- A block that was allocated and released in one millisecond matched the millisecond before.
- A query for a whole second was certain if the trail ended within that second.
