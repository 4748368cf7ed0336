# The audit trail

## Problem

Say who held a port at a time, on any node, after crashes and replaced disks, in under 1 s among 100 million records. The
warm-up of the stated load produces 2 million records in 5 s. A wrong answer names an innocent subscriber, so an answer
that may be wrong must say so.

## Storage

| Option | Assessment |
| --- | --- |
| SQLite with an index on (address, port) | Not measured. Each insert dirties a random index page, and gaps and backfill would still be ours to write |
| Append-only files, scanned | Not built. 100 million records are 3.2 GB, which no cold disk reads in 1 s |
| Append-only journal, sorted by address when it rotates | Chosen. 24 ms warm, 43 ms cold, 1.9 million records written a second |

The lookup is linear in the count of files. At 10,000 records a second and 180 days there would be 75,000, and a lookup
would take far longer than 1 s. Reading only the files near the time, and going back only until a record of the block
appears, would fix that; it needs the coverage of all files in one place.

## Coverage instead of deduplication

The first plan had the writer skip batches that were already on disk. That needs coverage in memory, shared with backfill
and retention, and makes one file's claim depend on another's records. Instead files may overlap, each is complete for the
batches that it claims, and the reader takes each batch from one file. Writer, backfill, retention and lookup then share
nothing but the directory.

Coverage as one interval of (epoch, batch) is wrong after `ftnat recover`: going from (3, 100) to (6, 101) would claim
(3, 101) to (3, 120), which were emitted and which a peer has. So a span belongs to one epoch and names its predecessor.
A predecessor before the end of the older epoch also tells the lookup which records were undone.

A group that is bootstrapped again reuses positions, so its files are kept apart: see `audit-groups.md`.

## What the tests found

- Clock steps took three attempts, against a model that queries by true time. Giving each holding one range of wall times
  gave silent wrong answers, because a range that crosses a step covers times on both clocks. Evaluating only the shifted
  side of a step failed too: "no holder" on that side was hidden by a match on the other. What works is to judge each span
  by its own clock, and to evaluate the whole trail under each of the two assumptions.
- With 10,000 lookups on real nodes and a full pool, a block was released and allocated within one millisecond, and had two
  holders. A release now excludes its millisecond.
- The node logs at the stated load showed a file copied from each peer every minute, with no gap. The peer's newest span
  reached past the requester's end, so it never counted as covered. Spans are now compared only up to that end.

## IPFIX

libfixbuf's network exporter has no timeout, so it encodes into a buffer and we own the socket. Its manual mode refuses to
export templates ("Must start new message"); automatic mode with a bounded record count works. IPFIX has no
acknowledgment, so a replicated cursor could not say what arrived either. Sending a 60 s window again needs no protocol.

## A lookup over 180 days

75,000 full files are 5 TB, so `audit_benchmark 150 --pages` writes only the page of each that a lookup reads. Medians of
five lookups, one run of each version, on 8 shared cores:

| Version | Warm | Cold | Peak memory |
| --- | --- | --- | --- |
| One thread; all records of the address are sorted, then filtered by port | 9.5 s | 52.4 s | 1.5 GB |
| 16 threads; records are filtered by port as they are read | 1.4 s | 6.3 s | 96 MB |

The two changes were not measured apart. Reading only the files near the query's time would be faster still. It was not
built: a static mapping, a rollback or a clock step can make any earlier or later record decide the answer.
