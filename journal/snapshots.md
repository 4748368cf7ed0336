# Snapshots that do not stop the workers

## Options

| Option | Result |
| --- | --- |
| `fork()` | Built later, and [rejected](#against-fork) |
| Copy each subscriber under its lock, and skip records by sequence number | Not built. It needs a list of each subscriber's connections (two more misses for each removal), and a subscriber with 1,000 connections holds its lock for 300 us |
| Save a row's old value on its first write after the cut, while a linear scan copies the rest | Built. Each row already has the batch of its last change for output commit; that also says whether it is dirty |

A cold replica keeps the primary's rows in its own tables, in the same slots, so loading at a takeover is only the
rebuild of the indexes: 455-483 ms for 21M entries on 16 threads.

## What failed

1. **One fixed queue of old values for each writer.** The first full-scale run logged "the state changes faster than the
   snapshot is consumed" again and again. The thread that adds up traffic counts dirtied millions of rows a second into
   a queue sized for a sixteenth of the load, and a replica's single replay thread has the same problem. The queues now
   take blocks from one pool.
2. **Counters as copy-on-write rows.** Nearly every counter changes within a second, so increments saved nothing. The
   table is now copied whole at the cut (64 MB). Without the stamp and the check, adding a count went from 13.7 to
   7.3 ns (`packet_path_benchmark`, one run each on a busy machine; the prefetch loop changed in the same commit).
3. **Committing the queues' memory with `MADV_POPULATE_WRITE`** held the process's mmap lock long enough to cause
   takeovers on two cores; see `fault-injection.md`.

## Against fork

In the commit "Try snapshots by fork" the primary pauses its workers for a `fork()`, and the child scans. These are runs of
`kenmare.toml --duration 15` with a snapshot every 5 s, on the machine and version of [log-transport.md](log-transport.md#method).
The two rows are from separate series.

| Option | Workers' pause | p99 latency | Takeovers | Lost packets |
| --- | --- | --- | --- | --- |
| `fork()` | 9-238 ms in 16 forks | 224, 172, 340 ms | 3, 1, 2 | 21.7M, 6.3M, 13.6M |
| Copy on first write | None | 98, 71, 307 us | 1, 1, 0 | 101,672, 78,087, 1,239 |

The second row's takeovers and losses also happened with no snapshot. They were the [bursts of expiries](expiry-pacing.md)
of that version, and are absent from the next table.

## The interval

The same command on a later version, in random order. No run lost a packet or had a takeover.

| `disk_snapshot_interval_s` | Primary's cores | p99 (us) | p99.9 (us) | First packet's p99 (us) | `max_snapshot_stall_us` |
| --- | --- | --- | --- | --- | --- |
| 1 | 17.37, 17.35, 17.34 | 79, 82, 65 | 158, 190, 131 | 130, 158, 115 | 32, 31, 20 |
| 5 | 17.20, 17.20, 17.21 | 92, 79, 79 | 176, 154, 162 | 158, 137, 141 | 24, 35, 10 |
| 15 | 17.19, 17.19, 17.20 | 77, 79, 74 | 162, 152, 174 | 158, 137, 133 | 28, 12, 54 |
| 3600 | 17.12, 17.13, 17.11 | 74, 76, 65 | 137, 143, 124 | 127, 131, 119 | 0, 0, 34 |

The stall is since the node's start, so it includes the warm-up. Even a snapshot every second adds only a quarter of a
core, and under 10 us to the p99. No takeover reads the disk, so a shorter interval would only shorten a recovery and the log on disk. The default stays at 60 s.
`cold_snapshot_interval_ms` was not varied.

## The stall

`max_snapshot_stall_us` was the longest wall time of one copy, and read 1-15 ms against a target of 100 us. The suspects were the
hypervisor, page faults on the queues, and waits for the scan. The commit "Trace the stalls of pre-image copies" times each copy
and, beside it, a section of about the same length that touches no table. These are totals of three runs with a snapshot every second.
The node's log is rate-limited, so they are a sample: the runs' own maxima were 1,766, 5,552 and 7,261 us.

| Thread | Section | Logged count | Mean (ns) | Over 20 us | Over 100 us | Over 1 ms | Longest (us) | Page faults |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Workers | Copy | 672,000 | 163-188 | 158 | 7 | 0 | 774 | 0 |
| Workers | Control | 672,000 | 153-161 | 136 | 5 | 2 | 1,188 | 0 |
| Replay | Copy | 963,000 | 170-182 | 274 | 49 | 11 | 5,552 | 0 |
| Replay | Control | 963,000 | 155-173 | 256 | 35 | 6 | 3,277 | 0 |

The copy has the outliers of the control. None of the five longest of any run blocked. The milliseconds were mostly not the
hypervisor's either: the guest's scheduler preempted a replica's replay threads, which share four CPUs and are not workers at all.
The figure also left out a real cost, since one burst can make hundreds of copies.

| Figure | Result |
| --- | --- |
| The thread's CPU time for each copy | Two system calls for a copy of under 200 ns. It hides waits, and still includes interrupts: 257 us for a copy and 549 us for the control |
| A percentile | Hides a rare page fault or wait |
| The sum over one burst of a worker. A copy counts for at most 10 us, unless `getrusage()` shows a page fault or a voluntary switch | Chosen. 10-54 us in the nine runs above with an interval of 15 s or less |

It cannot see a page fault of the host, which looks like a preemption. The packets' latency still includes those.

One real cause was found by reading, not in the trace. A writer searched an array of flags for a free block, which in a nearly
full pool could take 8,000 steps of two atomic operations. The free blocks are now in a ring.

The capped figure mostly showed its cap, and was later removed. The bench [times whole bursts](packet-rate.md#result) instead.
