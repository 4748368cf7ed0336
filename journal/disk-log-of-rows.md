# A log on disk that needs no rules

## Problem

A restart re-ran the logged inputs. So opening f00ffe8's files takes a frozen copy of its rules, about 1,100 lines, and every later
change to the TCP tracker or the port choice would have added another copy.

A cold standby executes nothing, yet its disk counts for reserved ports, `wait_for_disk` and `ftnat recover`. And in a
[connection storm](port-reservations.md) the followers and the disk logs have no CPU to spare.

## Options

Only the last was built. The sizes of the others are computed from the rows.

| Option | Why not |
| --- | --- |
| Each node logs the rows that it writes | A cold standby writes none, so the primary must ship rows to it anyway: two paths. A hot replica's disk would wait for its replay, which is what falls behind in a storm |
| Whole rows beside each input | A new mapping changes 120 bytes of rows, so its record grows from 48 bytes to over 160 |
| An increment at every sync | It scans every table's batch stamps, 200 times a second |
| Log only the chosen port, and derive the rest | Deadlines and TCP states are rules too, so the reader would be the next frozen replayer |
| **Each record has the words that changed, and the disk drops the input** | Chosen. The input and the result share the key and the order, and every role writes the same bytes |

## What made the records small

| Choice | Saves |
| --- | --- |
| The inside address comes from the subscriber's number | 4 bytes |
| Only the changed 32-bit words of a connection | 12 to 20 of 24 bytes |
| One bit for "the port came from the first reserved set". The encoder checks that this reproduces the row, and otherwise stores the row | 32 bytes for each new mapping |
| An acknowledgment number of 0 is left out of the input | 8 bytes for each SYN: 60.0 to 58.4 on average |

One change is not stored as values. The lazy recovery quarantine can rewrite 1,008 rows for one block, which no record holds. It is
two set operations, "clear" and "add the bound and reserved ports", and the primary logs which of them apply.

A record is written before its batch is known, so it cannot hold the batches of the reserved ports. A restart uses the record's own
batch for all of them. That is never too early.

The quarantine of an idle block and the recovery quarantine used to be decided while a transaction applied. They moved into its plan, so
all writes now pass through `apply_row_changes`.

## Cost

`packet_path_benchmark` at a quarter of its size, alternated three times with the commit before, on a 32-vCPU AMD EPYC VM with a
load average of 15 to 40. It only opens connections, which gives the largest records: an expiry is now 32 bytes in the replicated log and a
refresh 40, against 48.

| For each record | Inputs and a hash | With the changes |
| --- | --- | --- |
| Replicated log, bytes | 49.5 | 58.4 |
| Disk, bytes | 49.8 | 44.6 |
| Hashing or encoding, ns, by `perf` | 17, 18, 17 | 25, 31, 37 |
| Audit events and the disk's copy, ns | 20, 28, 22 | 26, 23, 40 |
| Replay on one thread, ns | 567, 639, 549 | 464, 461, 818 |
| Restart on one thread, ns | As replay | 332, 291, 535 |

The third run of the new code was slow in every row. A whole new connection took 1,121 to 1,755 ns before and 1,155 to 2,111 ns after, in six
runs each, which is too noisy to show the 10 ns.

Replay gains because a record names its external port. Its prefetcher no longer repeats the keyed hash to predict the port.

## Checks

240 seeded histories of 600 steps, with reloads and recoveries, ran on the code before and after, and compared the digest and the events of every batch.
24 differed. The choice of a spare block to return is seeded by the stream's length in bytes, which changed. With another seed in both, two still
differed, and only in the order of one batch's block releases. The likely cause is that a stale block is now put on the sweeper's schedule
whenever it has a quarantine tick.

## Wrong guesses

- **Encoding is cheaper than the two hashes that it replaces.** The first version took 32 ns. 40% of it was two loads that waited for
  the narrow stores which had just built a struct. Writing the fields one by one removed that, and the encoder is still about 10 ns slower.
  Returning the decoded input in a `std::optional` had the same stall.
- **The scan for audit events can parse each record.** That doubled its time. It tests one bit first.
