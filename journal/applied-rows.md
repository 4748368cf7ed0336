# Hot replicas apply the logged rows

## Problem

Each replica executed every record: 9,070 instructions and 1.3 to 2 us for a connection, more over both replicas than the primary's own cost. In a storm that
CPU was the first limit. The log already has each record's resulting rows, since the disk keeps only those. A model that stored them took 0.4 to 0.8 us.

The roofline is about 20 prefetched lines for a connection of four records, 0.2 us.

## Steps

Instructions are callgrind's for a connection of `instruction_load`, in which a subscriber has about one connection, so that every other opening or expiry also changes a block.

| Step | Instructions | Note |
| --- | --- | --- |
| Execute every record | 9,070 | |
| Store the rows, with one loop for each of four kinds, and execute a sample | 4,790 | In `connection_benchmark`, side by side on a busy machine: 1,583 and 1,034 ns |
| Sets of records by vector instructions; a table for the end of the key | 4,340 | Includes the primary's cheaper `link_connection`, which landed meanwhile |

I did not measure the general loader by itself. The prototype that stored rows in log order gained 25 to 30%.

## Which records may be sorted

A group is 64 consecutive records of a lane. Sorting it by kind removes the mispredicted branches, but a row's sequence number identifies a record only within its batch, and a
group spans batches. So only a subscriber's first record in the group is sorted, and only if the lane holds no earlier one back. A filter of 4,096 bits finds those; a false positive
takes the general path. An insertion also needs its slot to have been freed before the group's first batch. Everything else, and whatever a loop declines, runs afterwards in log order through
`load_row_record`. So the loops have no error path and no second copy of the ordering rules.

## The sample

One group in 127 is executed, which costs no branch for each record, and lets the prefetcher fetch what the rules read for that group alone. My first test of it used the log of 16
racing workers, and failed in a tenth to half of its runs: the few sampled groups sometimes had no new mapping. The sample finds rules that differ, not single rows. Those need
[the comparison](row-digests.md).

## The batches of reserved ports

The loader gave every set of reserved ports the batch of the last record that touched it. That is safe, and was harmless after a restart. On a hot replica it would have made a new primary's
connections wait for disks that had long had their ports. A set whose ports were all reserved before now keeps its batch, and a test compares those batches with the primary's.

## What is left

A third of the instructions are in the four loops, which decode bit fields and copy rows under sequence locks. A sixth prefetches, which computes each hash that linking computes again.
A removal that starts a block's quarantine, and the last port of a set, still take the general path.
