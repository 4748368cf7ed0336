# Packing the log on disk

## Problem

Three results stopped at the same rate, about 1M connections a second. `carrier.toml` lost first packets that waited for a disk, `connection-storm.toml` lost up to 11,000 that way,
and the search of `connection-rate.toml` failed its trials of 20 s with a p99 under 1 ms. A connection is about 170 bytes of each node's log, so three nodes write 500 MB/s
at that rate. The bench's one disk sustained 430 on that machine. A few connections in 10,000 have no synced reservation, and those wait for as long as the disk lags.

## Options

Only the last was built. The other ratios are estimates from the records' layout.

| Option | Why not |
| --- | --- |
| Fewer openings that wait | A disk that is slower than the log still ends in a gap, and in a snapshot that takes more of its bandwidth |
| Smaller records | They are the replicated log's too, whose readers use them in place. A slot, a subscriber and two sequence numbers are 14 of a removal's 24 bytes |
| LZ4 or zstd | Random fields lie between short constant ones, which leaves few matches. It would also be a new dependency |
| XOR with the previous record of the same layout, and drop the zero bytes | About 0.6 of the bytes. A mask byte for each word, and whole bytes for fields of 21 or 27 bits, cost too much |
| **For each layout in a write, store only the bits that differ** | Chosen. [The format](../docs/internals/disk-format.md#packed-units) has no knowledge of records, so a new record type needs no change |

| Question | Choice | Why |
| --- | --- | --- |
| How are the bits gathered? | One pass over a shape's items for each run of bits | No branch depends on a record. PEXT is not in every x86-64, and is slow before Zen 3 |
| What if the packer is wrong? | A unit unpacks to the original batches, whose checksums are verified | A fault can end the log, but cannot change a row |
| A corrupt unit at the end of the file | The last batch of a write is not packed | The loader takes damage for a torn write unless an intact batch follows it. Otherwise that blind spot would have grown from one batch to 256 KiB |
| Short writes | Unpacked below 64 KiB | Each word of each shape costs 16 bytes, and the sync dominates such a write |
| When does a file end? | At 128 MiB of batches, as before | The loader unpacks each open file into anonymous memory. With eight open files that is up to 1 GiB, which used to be page cache |

## Result

Single runs on a quiet machine with 32 vCPUs (AMD EPYC), of one build with a temporary switch. Its disk sustained more than the earlier one's, with about 500 MB/s.

| Workload | Packed | Disk, MB/s | Cores of the three disk logs | Result |
| --- | --- | --- | --- | --- |
| `connection-rate.toml`, strict, 20 s at 1.0M a second | No | 415 to 618 | 0.3 | No loss. The slowest first packet took 217 ms |
| The same at 1.15M | Yes | 253 to 293 | 0.9 | No loss. 7.5 ms |
| The same at 1.25M | Yes | 273 to 324 | 1.0 | No loss. 11 ms, and a p99 of 688 us |
| `connection-storm.toml`, strict, on 10 workers | No | 423 to 914 in the storm | 0.5 | **Failed:** 23,495 packets dropped as `hold_timeout`. Two nodes began a snapshot in the storm |
| The same, three times | Yes | 234 to 463 | 1.3, 0.8, 1.0 | Passed |
| `carrier.toml --duration 15` | Yes | 265 to 320 before the crash | 0.9 | Passed |

So the disks get 0.45 of the bytes, for about 0.5 us more CPU time for each connection over the three nodes. No packet's path has that work.

On a busy Xeon, one thread packed a log of `connection-rate.toml` at about 0.9 GB/s, and unpacked it at 0.8 to 1.0 with the page faults. Writes of 64 KiB kept 0.54 of their bytes,
those of 256 KiB 0.43, and those of 4 MiB 0.36. So the ratio improves as a disk falls behind. A log that is mostly traffic counts keeps about 0.7.

Joining the bits of two or four items for each store packed 0.92 to 1.08 GB/s against 0.76 to 1.06, alternated three times on two logs. That is within the noise, and was not kept.

The storm's p99 was 2.8, 1.5 and 0.9 ms with packing, and 0.9 ms in the one run without. The disk logs share five CPUs with `dispatch` and replay there. Whether that is the cause was not tested.
