# Snapshots that do not stop the workers

## Options

| Option | Result |
| --- | --- |
| `fork()` | Not built. Copying the page tables stalls every worker, and each later write copies a huge page |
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

## The stall

A writer's extra work is one 64-byte copy. `max_snapshot_stall_us` is the longest wall time of that copy, so it includes
any time for which the hypervisor took the CPU away during it. It read 1.0-4.1 ms in the three 60 s failover runs of the
defaults, and 0, 1 and 32 us in three rate searches. Over millions of copies the maximum measures the host's scheduling
gaps, which the same runs show in their packet latency (43-73 ms at most). Nothing was tried to hide those from the figure.
