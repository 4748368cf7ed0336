# A fetch over four streams

## Problem

At the reference load a restarted node downloaded 1.25 GB in 2.3 s, against a limit of 0.4 s. At the load of `carrier.toml` the download outlasted the log, and the node was protected after 102 s.
The aims are 2.5 s and 20 s from the restart.

A profile of two returns at 45238dd6 (32 vCPUs, AMD EPYC, 55 s of steal time in the run) gave these CPU-seconds for one download:

| Work | Sender | Receiver |
| --- | --- | --- |
| GnuTLS | 0.45 | 0.47 |
| Scan, or store the rows | 0.45 | 0.44 |
| XXH3, with SSE2 only | 0.18 | 0.19 |
| The kernel's copies and wake-ups | About 0.4 | About 0.4 |
| Copies in the process, mostly for the disk's queue; and that queue's new pages | 0.08 | 0.26; 0.24 |

No part dominates, so only more threads help.

## Options

| Option | Expected | Choice |
| --- | --- | --- |
| A pipeline on one connection: scan, TLS, load | 1.0 s, the receiver's TLS and kernel work. No change of the protocol | Not built |
| Four connections, each with a whole scan-to-load path | 0.55 s. A chunk stays in one core's cache | **Built** |
| Both survivors serve | Half of the sender's work, which is not the limit. A replica would have to stop its replay at the primary's cut | Not built |
| A denser encoding of rows | Fewer bytes everywhere, but the copy on disk must keep format 5 | Not built |

- The streams claim ranges of slots from one scanner, and any of them drains the pre-images. With the first stream as the only reader, a paced link would drain them at a quarter of its rate.
- Each stream has a quarter of the window and of the pacing rate. Four full windows would queue 16 ms ahead of the log at 1 Gbit/s.
- The streams open only after 4 MiB at 50 MB/s, so small states and slow links behave as before.
- The receiver renumbers the chunks for its disk, which costs a second checksum. A reorder buffer would grow without a bound behind one late stream.
- An extra stream is a request with a new tag, which 0.5.0 closes. So no format level is needed.

## What each change gained

The first four rows are single runs on a shared host, and their wall times are poor.

| Change | Result |
| --- | --- |
| XXH3 with the widest vectors | The sender's 0.18 CPU-s became 0.04 |
| Four streams | The download took 1.9 and 2.6 s, against 2.9 and 4.7, at a similar steal time |
| `SO_RCVLOWAT` on the extra streams | Wake-ups took 0.12 CPU-s at both ends, against 0.57 |
| With that and 8 MiB segments, on a quieter host | Downloads of 1.5 to 2.1 s, and 4.0 to 5.1 s until `protected`. The disk took about 500 MB/s, so the queue grew to 0.9 GB, whose new pages cost 1.6 CPU-s |
| With aligned disk writes, and the work on the start and on the indexes | The next section |

**Wrong guess:** that the download was the long phase by itself. Once it was parallel, the disk's copy was, and each byte by which the disk lags costs a page fault, at 1.5 s a GB in this virtual machine.
So the download now waits for a full queue instead of cancelling the copy, while it averages 333 MB/s.

## Results

A quiet machine with 32 vCPUs (AMD EPYC) and one disk, three nodes on it. The build also had the changes to the start, the index rebuild and the disk writes. No run had a violation. These runs were not alternated with 756b5d5f.

| Load, log bytes for each entry | Start | Download | Indexes | Replay and disk | Until `protected` | Refused connections |
| --- | --- | --- | --- | --- | --- | --- |
| Reference, 24; three crashes | 0.43-0.46 s | 0.66-0.75 | 0.47-0.54 | 0.08-0.11 | **1.70, 1.73, 1.80** | 0 |
| Reference, 48; three crashes | 0.40-0.55 | 0.69-0.74 | 0.43-0.63 | 0.05-0.13 | **1.75, 1.73, 1.91** | 0 |
| Carrier, 24; one crash, while the vCPUs waited 20 s for the host | | Outlasted the log | | | **Not within the run** | 184,176 |
| Carrier, 48; one crash | 1.46 | 7.36 | 4.35 | 8.18 | **21.3** | 0 |

The carrier runs delivered 14.9 Mpps and 1.0M connections a second, with 80M entries and 290 MB/s of log. Both failed on `loss`: the second dropped 66,007 first packets as `overload`.
The command was `ftnat bench workloads/carrier.toml --duration 3`, with `workload.fault=[]` and a `fault_sequence` of one crash of 1 s.

**The carrier target is missed by 1.3 s, in one run.** What stands in the way:

- The download takes 2.8 to 4.0 s in the runs below, in which the group carried less or none of its load, but 7.4 s under it. Then the three extra streams ran for 12.9 CPU-s and waited 3.8 s for a CPU, and the `disk` thread waited 6.3 s for a disk that also took three logs.
- The replay of 11.7 s of log then took 8.2 s. It ran for 33 CPU-s and waited 28 s for a CPU.
- Why the run with 24 bytes did not end is not traced. It had the increment behind the base, so that change has no gain to show at full size.

## The log's size

At that load 24 bytes an entry last 8 s, and the download and the rebuild took 11.7. So the default is 48 where four times the node's memory is free, also within its control groups. That lets three nodes start on one host at once.
An unconditional 48 would add 16% to a node's memory, and could keep one from starting after an upgrade. A fleet's member keeps 24, since it cannot know how many others will start.

A fetch that still outlasts the log keeps its copy on disk. The disk writer publishes it without counting any batch as synced, and then scans its own increment, since the rows of the fetched increments carry a later batch.
Copying those increments too would have needed one file and one cut for each.

## A second crash during the catch-up

At the carrier load, 3 s after the first node's restart; one run each. Neither had a violation.

| Second crash | Outage | Refused connections | Until `protected`, from the second restart |
| --- | --- | --- | --- |
| The other replica | 13.4 s | 4.8M | 32.7 s |
| The primary, which is the source | 26.8 s | 23.9M | 24.7 s |

Both are two failures at once, so nothing commits until a second node has a state. In the first, that waits for the running fetch. The second node then loaded its own rows for 20 s, since not both of its peers served, and discarded them.
In the second, the group waits for a load from disk, a download and a rebuild. That run also failed on `resumption`, which was not traced.
