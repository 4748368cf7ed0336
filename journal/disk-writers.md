# What the durable batch promises

## Problem

Packets wait for the durable batch, so it must never be ahead of what a restart loads, and the audit records up to it must survive.
`DurableBatchTest` takes the image of a power loss before every write, and restarts from each. It and a reading of the code found:

| Fault | Fix |
| --- | --- |
| The value stayed after the log was removed from a full disk | The store lowers it first |
| A snapshot removed the log after an audit flush that had failed or timed out | The snapshot waits for the flush, and an audit error is a disk error |
| A rename that failed at the directory's sync left an increment that hid all later ones | The next snapshot is a full one |
| A directory that came back empty was not written again | It is created, and missing files reset the chain |
| The 5 s retry timer also ran after a success | Only errors start it, and a 4 KiB probe ends it |

On a full disk the audit trail needs space before the log may go, and the log is what holds the space. The other way out was to remove only the
files whose records are synced. A restart would then have to read batches beyond a gap, and a log of one file frees nothing. So the node keeps a 16 MiB reserve.

A clean stop saves the state even if the audit trail cannot be written. The peers have those records, and the connections would otherwise be lost too.

## A disk that is slower than the writers

The scan waits for the disk, so the queue of pre-images overflows, in every attempt and on any node. After an overflow the next scan goes to
memory. Doing that always would add 55 bytes for each entry to the peak.

## wait_for_disk after a fetch

A fetched state takes 1.5-5 s to reach the disk at the stated load, so fixing the timer was not enough.

| Option | Why not |
| --- | --- |
| The node does not stand until then | If it has the longer log, nobody can win |
| It stays joining until then | Its snapshot needs a committed cut, which may need this node's acknowledgment |
| **A replica's sync counts while the primary's disk is not current** | Chosen. A recovery then needs that replica's disk |

## The log's sync beside a snapshot

A test program appended and synced 170 kB every 5 ms, while another thread wrote and removed 1.1 GB. ext4 with `discard`, on a shared virtual disk.

| The other thread | Longest sync of the log in three runs (ms) |
| --- | --- |
| Writes, with `POSIX_FADV_DONTNEED` every 4 MiB (before) | 46, 9, 60 |
| **Writes, with two ranges of 1 MiB in flight** | 10, 24, 8; and 8-42 in nine later runs |
| The same with 4 MiB | 14, 8, 9 |
| Unlinks (before) | 50, 50, 44 |
| Unlinks, then truncates by 8 MiB | 8, 22, 7 |
| **The same by 32 MiB** | 12, 17, 12 |

Removal was the surer cause, though the suspect had been the snapshot's last sync.

`kenmare.toml --workers 8 --duration 30 --set replication.disk_snapshot_interval_s=2`, with temporary timing code. Each cell is the
median, p99 and maximum in ms. Other work shared the machine, and other changes lie between the first run and the rest, so the lags do not compare.

| Version | Load average | One write and sync, worst node | From sealing to sync: primary | Replicas, the worse |
| --- | --- | --- | --- | --- |
| Before | 48-53 | 1.0, 13, 50 | 6, 29, 64 | 8, 44, 117 |
| After | 52-53 | 1.7, 20, 126 | 12, 38, 59 | 26, 276, 402 |
| After | 19-37 | 2.0, 13, 34 | 10, 28, 48 | 16, 62, 100 |

So the gain is shown only in isolation. A full snapshot took 1.2-1.6 s before and 4.8-9 s after; the likely cause is that its low-priority thread now waits for a CPU after
every range. A replica's lag is mostly not the disk's: it passes batches on between rounds of replay.
