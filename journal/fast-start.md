# The start of a node: its log, its memory and its indexes

## Problem

At the reference load a returning node spent 1.9 s on its start and 0.85 s on its indexes, of a target of 2.5 s for the whole return. After `power-loss.toml`, three nodes needed 8 to 14 s to load their disks, of a target of 7 s until new connections pass.

All figures are from one virtual machine with 32 vCPUs (AMD EPYC) that other work shared. Each is one run unless it says otherwise. † marks a run beside other CPU-bound work.

## What the machine can do

| Measured | Result | Consequence |
| --- | --- | --- |
| Direct reads of 4 MiB, with 1, 3 and 12 readers† | 1.15, 1.38 and 1.41 GB/s. Three readers of other files: 1.05 | Three logs of 2.1 GB take 4.5 to 6 s |
| A prefetched random cache line in 0.4, 1.5 and 3 GiB† | 15, 30 and 55 ns | The host seems to back huge pages with small ones, so the size of the working set decides |
| The same in 1 GiB, on 1 and 16 threads | 14 and 24 ns | Memory bandwidth is not the limit |
| Committing memory that was in use seconds ago | 0.15 CPU-seconds for each GiB | 4.4 GiB take 0.1 to 0.2 s |
| Committing memory that the guest has returned to its host | 2 to 2.7 CPU-seconds for each GiB | The same takes up to 2 s on the service CPUs. A new page of the page cache costs as much |

## A returning node reads only the log's tail

It needs its last position, its history, and the records that its audit trail and connection files may lack.

| Option | Verdict |
| --- | --- |
| Ask the trail and the connection files what they cover, and skip those logs | No new file, but nothing would tell whether a skipped log has a policy batch, with another history or other logging settings. The start would also wait for a second directory |
| Keep the position in the run record | That does not survive the machine's reboot |
| Read the old logs in the background | The disk's load stays, and the next snapshot removes them |
| **The running node appends a [checkpoint](../docs/internals/disk-format.md#log-checkpoints)** | Chosen. It knows all three facts, and a lost checkpoint costs only time |

The position may now be overstated if an unread log is damaged. That was already so for a snapshot's rows: a recovery that picks this node makes it load everything first.
The exporter's refusals between its last saved state and the checkpoint are no longer restored from the log. Both peers serve during such a start, and have them.

A start also read 8 MiB of every log for its version, because of the device's read-ahead, and flushed the disk for each. It now reads 64 KiB, and syncs only the logs that it uses.

With checkpoints, three crashes at the reference load had starts of 0.75, 0.86 and 2.04 s, against a limit of 0.3 s and a median of 1.88 s before. Of those, 0.55, 0.62 and 1.66 s lay between the first page of the commit and the end of the read,
and that build did not time the two apart. During the third, first packets waited up to 278 ms; during the others, under 50 ms. The suspected cause of both is memory that the host had taken back: eight threads then hold the service CPUs, which the
survivors' disk threads share, for milliseconds at each page. So the commit now has a low priority and the replay CPUs too, and the log gives its duration. **That change is unmeasured:** its one run was on an overloaded machine.

## A load in pieces

The power loss leaves each node a snapshot of 9 MB and 2.1 GB of log, 4.2 GB unpacked. A fifth of the load's CPU time was the kernel's, for the page cache and for a new buffer for each file.
It now reads 4 MiB at a time with `O_DIRECT`, into eight buffers that it reuses.

| `load_saved_state` of those files, on 22 CPUs | Seconds | CPU-seconds a node: user, kernel |
| --- | --- | --- |
| Three nodes in the bench, whole files, with the commit of their memory | 8.4, 8.8 and 10.1 | |
| One node, whole files, 8 threads† | 10.3 | 41, 15.5 |
| One node, pieces | 5.1 | 39, 2.4 |
| Three nodes, pieces | 7.6 | 39, 6.8 |
| Limit for three: the disk; the CPUs | 4.5 to 6; 5.6 | |
| One node, a snapshot of the same state (1.5 GB) and its indexes | 1.5 | 7, 0.8 |

The old figure of the kernel includes faults of the tables that depend on the policy, which the test program had not committed. Pieces alone, with those faults, took 7.6 s for one node. So a load now commits the tables of the snapshot's policy before its rows.

**What stands in the way of 7 s** is the one disk: reading the three logs takes most of that. An estimated 70% of the bytes that the steady load writes are traffic counts, and a snapshot is only a quarter smaller than this log.
The first half of the log is bound by the CPUs and the second by the disk, so the two limits overlap only partly. A node with a disk of its own takes the 5.1 s, of which 3 are the one thread that folds the counters.

| Not built | Why |
| --- | --- |
| Only the node with the newest log loads, and the others fetch from it | It saves two thirds of the reads on a shared disk, but adds a transfer on separate machines |
| Leave the flow index out of the replay, and build it afterwards | An estimated 3.5 of 39 CPU-seconds. An insertion would no longer be checked for a duplicate key |
| Fold the counters on several threads | It would help only a node with a disk of its own |
| Commit the memory during the download | A read before the first write maps the zero page, and older kernels then split the huge page. So only the indexes and the log could wait |

## The index rebuild

A row touched eight random lines in 2.7 GB. For the 20.7M connections of that snapshot:

| Version | CPU-seconds | Seconds on 16 threads |
| --- | --- | --- |
| In the order of the slots | 7.3, 7.1; in another run 8.1 | 0.47, 0.46; 0.53 |
| The flow index in a first pass; the slots sorted by external address, and each row read again by its slot | In that other run 7.5 | 0.48 |
| **The fields that linking needs are sorted by external address; the flow index is filled by partition** | 5.6, 5.5 | 0.39, 0.38 |

- The second version removed the contention for the addresses' lines, and lost the gain to the random reads of the rows, at 78 ns each. The wrong guess was that a line costs the same in a table of any size.
- The sorted rows take 20 bytes each, and lie in the flow index's own memory until it is built. Its keys then lie in their own partitions. So the rebuild needs 20 MiB, where fresh memory would have cost more than it saves.
- The result is 270 ns a row, against an estimate of 210. About half is the linking itself: the mapping's bucket is still a random access, under a lock and with a compare-and-swap.
- The rebuild does not overlap the download: chunks arrive in any order, and a connection needs its block's row.

## Ten times the table

Synthetic rows, ten for each subscriber in three blocks, on 24 threads:

| | 20M | 200M |
| --- | --- | --- |
| Resident memory, MiB, and what the rebuild adds | 2,924; 19 | 33,139; 131 |
| Committing it, s | 0.08, of memory in recent use | 11.4, of memory that the host had taken back |
| Rebuild: s; CPU-seconds | 0.35; 7.1 | 4.2; 94.5 |
| Clearing it, s | 0.13 | 1.3 |

Nothing overflowed, and every sampled key was found. The rebuild costs a third more for each row, probably in the mapping table and the subscribers' lines. A commit or a clear has at most eight threads, so it grows linearly.
No snapshot or log of that size was written or loaded. At the disk's rate its 15 GB would take 11 s.
