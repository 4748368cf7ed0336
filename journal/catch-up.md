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

At `--scale 0.2` on four CPUs of a busy machine, the node was protected 0.2 s after its rebuild.

Reading a cold file of 1 GiB through its mapping took 0.40 s on one thread, and 0.35 to 0.43 s on 4 to 16, so the read stayed as it was. The download still has one connection, at 1 GB/s.

## A node that has kept its disk

It loaded that state first, and then fetched anyway, since the log of a crashed node is not trusted. At the reference load, with 3.3 GB of log:

| Step | Before | Now |
| --- | --- | --- |
| Read every file whole, only for its format version | 1.5 s | It reads the first chunk |
| Commit the memory, and load the rows | 4.9 s | 1.4 to 1.6 s, for the position and the audit records |
| Download | 2.3 s | 2.5 to 2.8 s |
| Rebuild, replay and finish the snapshot | 1.3 s | 1.2 to 1.3 s |
| `catch_up_s` | 10.1 s, once | 5.6 and 5.5 s |

With an empty disk it took 3.3 s before and 4.0 s after, once each, and the second host withheld more CPU time. So the aim of 3 s is missed either way.

Among planned changes, with a larger table and the index for a permissive filtering, six crashes took 5.7 to 9.9 s, and a seventh 20.6 s for an unknown reason.

Those runs committed the memory and read the log on the workers' CPUs, which the bench's nodes share, and the serving node's packets were up to 290 ms late at each restart, against 29 ms before.
Both are back on the service CPUs. That this removes the delay has not been measured.

The node does not pretend to be empty: a recovery must know what its disk has. It is in the state of a replica whose replay has diverged, which the protocol already knew, so a recovery that needs its rows makes it load them.

| Not built | Why |
| --- | --- |
| Read only the last log files | It would save the 1.5 s. But the log restores audit records, and the node does not know how far its trail was synced |
| Follow the primary's log from the loaded state, without a fetch | A disk that is behind leaves out traffic counts, so the nodes' counters would differ for ever |
| Two threads at each end of the download | Each end scans or stores, hashes, encrypts and copies on one thread, at 0.6 to 0.8 GB/s. This is the next step |

## Between sites

A fixed window of 512 KiB allowed 26 MB/s at 20 ms, less than the rows change. It is now twice a target rate times TCP's least round trip, and paced. The handshake's duration would have included its cryptography.
`SO_SNDBUF` is capped by `net.core.wmem_max` and turns the kernel's tuning off, so the large window is forced or else left to the kernel.

The test kernel has no netem, and a TCP proxy hides the round trip from the sender, so `delay_relay` delays packets through a TUN device. With 20 ms and `--scale 0.04`, the download took 0.45 s and the node
was protected after 0.8 s. At the full load the download took 6.1 s, as 2,000 Mbit/s allows, and the node was protected after 8.9 s, in one run.
