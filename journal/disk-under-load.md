# What delays a sync of the log

## Problem

A first packet without a reserved port waits for a sync on two nodes. At the reference load such packets waited for 140 to 180 ms while a node returned, against a target of 20.
At the carrier load, periodic snapshots made the group `degraded`. The returning node's copy to disk must also be fast, since `protected` waits for it.

All figures are single runs on one VM with 32 vCPUs and one virtio disk (ext4 without a journal, with `discard`), which three nodes share. Other work shared the VM between the runs, and the host withheld CPUs at times.

## The disk's limits

Two threads append and sync 60 kB every 2 ms, beside 805 MB of other work.

| Other work | MB/s | A sync's median and maximum, ms |
| --- | --- | --- |
| None | | 1.4, 1.9 |
| Direct writes of 2 MiB, synced every 32 MiB (before) | 1,267 | 4.4, 7.9 |
| **The same, synced every 4 MiB** | 1,697 | 2.1, 3.9 |
| Two such writes in flight, preallocated | 2,872 | 4.8, 8.5 |
| Three writers, synced every 32 MiB | 3,555 | 5.6, 11.2 |
| Eight threads read a mapped file | 1,883 | 0.9, **207** |
| Truncation by 32 MiB (before), 8 MiB, 2 MiB | 3,847; 4,330; 3,147 | 6.7, 11.1; 3.1, 4.3; 1.2, 2.5 |
| Truncation of 403 MB at once | 8,635 | 12, 26 |
| `fallocate` of 2.6 GB, and its truncation | | 0.5, 1.0 |

A sync is three round trips: the data, the inode and the flush. Each waits for the bulk request ahead of it, unless the bulk writer is in its own sync.

**Those rates are bursts.** In a run at the carrier load, the device took 210 to 270 MB/s for 27 s, after about 14 GB, and 500 MB/s afterwards. The likely cause is the host's cache, which cannot be seen from inside.

## Causes

A probe build timed each step, with its CPU time and its wait for a CPU.

| Cause | Measured | Change |
| --- | --- | --- |
| Three logs at 1M connections a second need about 210 MB/s | In those 27 s a write of the log took 35 to 200 ms, and each snapshot got under 20 MB/s | None is possible on this disk |
| The queue held 96 MiB, or 0.7 s of that log. An overflow needs a snapshot of 5 GB before anything is durable | Computed. The run did not overflow, so this is only the likely cause of the 2.7M `disk_wait` | 8 bytes for each entry, synced in parts of 16 MiB |
| All nodes began their periodic snapshots within 0.2 s | Three writers, and no disk free for the log | First intervals of 60, 45 and 30 s |
| The dispatcher copied all counters at a snapshot's cut, also for each fetch | 12 to 30 ms of CPU time in one step, and up to 115 ms in all | Parts of 32,768 rows between deliveries |
| Each chunk of 250 kB was a cached head, a direct write and a cached tail. The pacer did not time the writes | 1 GB took 11 s, with 2.1 s of CPU time, during the carrier warm-up | Aligned writes of 2 MiB, or of 4 MiB without a copy. The window is 3 to 6 ms |
| The reserve's estimate took the lock that a rebuild of the indexes holds | The copy to disk stood still for 872 and 966 ms | No estimate until the state is ready |
| A restarted node shrank its reserve to 32 MiB, and grew it again | 2.3 to 2.7 GB of discards, 53 to 346 ms | It shrinks by 8 MiB every 100 ms |
| Sealing an audit file sorts 2M records at normal priority, and synced them at once | Over 1 s of CPU time on all nodes together. Packets waited for 80 ms | Nice 10, and a sync every 2 MiB |
| The snapshot thread had nice 10, as the load's threads have | A copy ran for 0.2 to 0.3 s and waited 1.2 to 1.6 s for a CPU. The pacer took that for a slow disk, and fell to 55 MB/s | Normal priority, and short time slices |

The changes were measured together, not one by one.

## Result

One run of `crashes.toml` with three crashes, with the other speed work up to 7d21ae46:

| Figure | Value | Target |
| --- | --- | --- |
| The disk's writes in the best second of each fetch, with about 100 MB/s of logs | 740, 838 and 1,134 MB/s | The disk's 1,300 or more |
| Until `protected` | 6.2, 6.1 and 4.8 s. The download and the indexes took 3.7, 3.9 and 2.4 s | 2.5 s: **missed** |
| The longest wait outside an outage | 85 ms, with a p99 of 12.7 ms | 20 ms: **missed** |

Steady packets, which wait for no disk, waited for 83 ms in the same interval. That was not traced, and it hides what the disk still adds.
`open-recovery/snapshot_stalls_log_on_cached_disk` still passes. The carrier load was not run again.

## Wrong guesses

- **Busy vCPUs slow the device.** With 20 to 32 spinning threads a sync of 150 kB stayed at 1.1 to 1.5 ms.
- **`fallocate` delays a sync.** Not on this file system. One with a journal was not measured.
- **`POSIX_FADV_DONTNEED`** can wait for a kernel thread on every CPU, by the kernel's source as remembered. It was removed with the early writeback, which the pacer makes redundant. Its own cost was not measured.

## Not chosen

| Option | Why not |
| --- | --- |
| One direct write, padded with zeros | 0.7 instead of 1.3 ms, but every reader of a log's end would have to know the padding |
| Several writes in flight | Twice the rate, and twice the log's delay |
| A snapshot with fewer bytes | Level 0 has no packed rows |
| No traffic counts in the log on disk | About half of its bytes at the reference load, but a power loss would lose a minute of them |
