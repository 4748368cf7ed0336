# The largest loads

The targets are 2M connections a second on four workers, 5M through a crash, and 100 Gbps with 1M a second on the ring and on DPDK. All are missed.
[Performance](../docs/performance.md#connection-storm) has the results. These are single runs at 915d3a5c on a quiet 32-core AMD machine, not alternated with an older commit.
The runs of `overload-crash.toml`, `reconnect-storm.toml` and `carrier.toml` include 1.5 s of `perf record`. An earlier set at 863af532 says little, since its host withheld up to five cores.

## Where the time goes

Cores of each kind of thread, summed over the nodes, polling included.

| Load | Workers | Link | Replay | Dispatch | Generator | Its longest lag |
| --- | --- | --- | --- | --- | --- | --- |
| `overload-crash.toml` | 2.0 of 2 | 1.1 | 0.7 | 0.2 | 9 threads | 1 ms |
| `reconnect-storm.toml`, in the storm | 10 of 10 | 1.7 | 1.3 | 0.6 | 15 | 44 ms |
| `carrier.toml` | 8 of 8 | 2.2 | 1.7 | 0.6 | 15 | 21 ms |
| `carrier.toml --port dpdk` | 8 of 8 | 1.9 | 1.2 | 0.6 | 15 | 253 ms |

The workers are the limit in each. The replay lag stayed under 20 ms, and no run failed the `generator` check.
The generator has offered 15 Mpps with 107 Gbps delivered on the ring, and 5M openings a second with their retries. It has not been shown to complete 5M connections a second, 40 Mpps, or 100 Gbps through memif, since no group did.

No function has over 11% of a worker. `clock_gettime` has 8-11% with eight or ten workers, and 4% with two. Returns from interrupts have 3-6%. On DPDK, the memif driver and other unnamed code have 18%, and the port's own code about 16%.

## Roofline

A connection's five packets cost the workers about 2.4 us on this machine, where a prefetched line takes about 30 ns. A steady packet costs about 0.19 us, from 20.7 Mpps on four workers.

| Load | Workers' cores that it needs | It has |
| --- | --- | --- |
| 2M a second | 4.8 | 4 |
| 5M a second and 4 Mpps of data | 12.8 | 10 |
| 1M a second and 11 Mpps of data | 4.5 | 8 |

So the first two exceed their workers even without a refusal. The third should fit, and does not: eight workers accepted 0.71M a second. Once an overload has begun, each refused connection returns three more times, which can keep it going.
What began it was not traced. With 5M a second, 13 workers and about 18 generator threads would not fit on 32 cores either.

## The search holds far less than its trials

| Search, on four workers | Best trial of 2 s | Held for 20 s |
| --- | --- | --- |
| `connection-rate.toml`, strict | 0.516M a second, with a p99 of 7.6 ms | 0.343M, with 958 us. At 0.355M the p99 was 1,311 us |
| `uniform.toml`, stopped after 170 s | 20.7 Mpps, with 4.8 ms | 7.9 Mpps. 11.4 had a p99 of 1,081 us. 8.7 and 9.6 failed with a p99 under 300 us, on loss or a final backlog |

A trial of 2 s may have any p99, and the one of 20 s needs 1 ms. Most trials in between had 1.5 to 10 ms, at any rate.

Four workers failed trials at 0.52M a second, while two accepted 0.63M in an overload. Each trial starts from an idle group, whose workers share a thread. If they spread too slowly, the onset alone is an overload.
That is a guess: a search with `--set datapath.busy_poll_us=200` would test it.

## The storm of 2M a second

Nothing was refused as `overload`. But 221,000 first packets were dropped as `disk_wait` and 122,000 as `hold_timeout`. Three nodes shared one disk, and their service threads two CPUs, one of which takes the disk's interrupts.
Which of the two was the limit is unknown. `TMPDIR=/dev/shm` would tell.

[The DPDK port](dpdk-port.md#on-32-cores) has later runs on memif.
