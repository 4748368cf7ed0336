# How often a snapshot is synced

## Problem

A sync of the log flushes the device's write cache. A snapshot's direct writes end at that cache, so the log waited for the whole snapshot: 2.8 s on a model of a disk with
20 MB/s and 64 MB of cache, at 1/25 of the reference load. First packets wait for at most 750 ms. [The earlier pacing](disk-writers.md#the-logs-sync-beside-a-snapshot) bounded only the kernel's queue.

## Options

Only the chosen one was built. The other figures are computed.

| Option | Result |
| --- | --- |
| Sync every 4 MiB | 280 ms at 15 MB/s, and 840 ms with three writers on that disk, which exceeds the 750 ms |
| Sync every 256 KiB | 8 MB/s on a disk whose syncs take 30 ms, so 150 s for the reference state |
| A window that halves after any sync above 25 ms | The same 8 MB/s, since it takes latency for a backlog |
| Offset the nodes' snapshots | It leaves the fetch of a returning node, while only two disks count, and a fleet's shared disks |
| **A window for 25 to 50 ms beyond the disk's latency** | Chosen: `SyncPacer`, from 256 KiB to 32 MiB |

The first version took the shortest sync for the latency. A tester then gave each sync a random 0 to 160 ms, and the jitter kept the window small: a stop with 2M connections took 21 s instead of 2.2.
The latency is now the mean of a snapshot's first four syncs, which have the smallest window, and that stop takes 3.0 s. It is measured again only after four slow syncs of that window in a row.
Measuring it at every small sync would fail on a shared disk, where each writer would take the others' backlog for latency and raise its own.

## Results

| Run | Before | After |
| --- | --- | --- |
| The model, with periodic snapshots: longest sync of the log, dropped packets | 2.8 s, 669 to 778 | Under 0.3 s, 0 |
| The model with the demo's crash, and one disk of 15 MB/s for all nodes | 3.9 s, 2,550 | 0.49 s, 0 |
| `scripts/demo` at full scale, as the first run after the build on a new machine | Failed on one of two machines | Passed on three of three, with outages of 3.9, 4.9 and 3.9 ms |
| Until a restarted node is protected at the reference load: median and range of 15 crashes | 5.2 s, 3.8 to 6.0 | 5.0 s, 3.8 to 6.1 |

The "after" figures are of the first version. The second was run only in the first row, with the same result. The first three "before" figures are the tester's. The demo's one failure was never reproduced on a real disk, so its cause remains inferred, and three passes do not exclude another.
