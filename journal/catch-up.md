# The time until a restarted node is protected

## Problem

At the reference load, with 22M entries and an empty disk, a restarted node was protected after 7.1 s, in one run on a quiet 32-core machine. The aim is 3 s. Its steps ran one after another:

| Step | Seconds |
| --- | --- |
| Start and commit the memory | 0.3 |
| Download 1.75 GB | 1.7 |
| Rebuild the indexes, on four threads | 2.0 |
| Replay the log since the cut | 0.3 |
| Scan a snapshot to its own disk | 2.9 |

## Changes

- The downloaded chunks are already a snapshot file, so the node writes them to its disk as they arrive. Starting the scan right after the download would have overlapped only the rebuild.
  Making the download wait for the disk would have delayed the copy in memory, so a bounded queue lies between them.
- The rebuild and the load from disk use the workers' CPUs, which are idle then, at a low priority in case another node shares them.
- A load folds the counters beside the rows.

None of these has been measured at the full load. At `--scale 0.2` on four CPUs of a busy machine, the node was protected 0.2 s after its rebuild.

Reading a cold file of 1 GiB through its mapping took 0.40 s on one thread, and 0.35 to 0.43 s on 4 to 16, so the read stayed as it was. The download still has one connection, at 1 GB/s.

## A node that has kept its disk

It loads that state first, and then fetches anyway unless the primary's log reaches back to it: 2.0 of 3.5 s in that scaled run. Skipping the load while a primary answers would save that. But the load also
restores audit records from the log, and tells a recovery what the disk has, so it stayed.

## Between sites

A fixed window of 512 KiB allowed 26 MB/s at 20 ms, less than the rows change. It is now twice a target rate times TCP's least round trip, and paced. The handshake's duration would have included its cryptography.
`SO_SNDBUF` is capped by `net.core.wmem_max` and turns the kernel's tuning off, so the large window is forced or else left to the kernel.

The test kernel has no netem, and a TCP proxy hides the round trip from the sender, so `delay_relay` delays packets through a TUN device. With 20 ms and `--scale 0.04`, the download took 0.45 s and the node
was protected after 0.8 s. The full load has not been run.
