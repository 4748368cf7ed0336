# Replay on CPUs that a primary also uses

## Problem

A hot replica that lags by 120,000 records replays on its workers' CPUs. On its own machine those are idle. In the bench they are the
primary's. With [port reservations](port-reservations.md), the handshake's record and [the log of rows](disk-log-of-rows.md), a crash in
`connection-storm.toml` took 2,970, 2,186 and 2,474 ms, against f00ffe8's 600, 114 and 59, and 1.6-4.2M packets were dropped as `overload`.

| Share of 32 CPUs in the second after the crash, by `perf` | f00ffe8 | 179eea9 |
| --- | --- | --- |
| Replay, folding and delivery on both survivors | 11.5-13.3% | 20.1-21.3% |
| CPUs that the bench gives them | 12.5% | 12.5% |

The prefetches are a fifth of replay, the connection's look-up up to another fifth, and reading the log a tenth. The rest is spread over
more than 20 functions. The excess preempted the workers for whole time slices, so latency stayed above 1 ms until the storm ended.

## Attempts

`connection-storm.toml --duration 12` (11 where marked) on 32-vCPU AMD EPYC VMs. The rows are from several VMs.

| Attempt | Outage (ms) | Note |
| --- | --- | --- |
| `-flto -mpopcnt`, and two more CPUs for replay | 2,861, 2,299, 228 | The generator fell behind once |
| Never use the workers' CPUs (11 s, a contended host) | 2,999 | 9M records to replay at the takeover |
| The same, but apply the logged rows and run no rule | 2,556 | 11M records. It also gives up the check for divergence |
| Replay yields every 64 records, a worker every 100 us | 2,435, 664, 655 | With `-flto -mpopcnt`: 555, 2,061, 2,222 |
| Replay yields every 64 records, a worker only when idle | 771, 813, 590 | |
| The same, and the kernel may move replay's threads to idle CPUs | 455, 506, 402 | Latency about 0.6 ms before the crash, but 5M records of lag |
| The same, with a turn of 1/1,000 of the lag | 85 | 139,000 packets dropped as `overload` |
| **1/500** | 29 | None. Chosen |
| 1/300 and 1/150 | 55 and 53 | 552,000 and 331,000 |

A fixed turn starves either the workers or replay. A turn that grows with the lag settles at the share that replay needs.

Each ratio ran once, so 500 is not known to be the best. Three later runs with it gave 1,693, 35 and 48 ms against f00ffe8's 30, 34 and 43.
The machine is at its limit for both: f00ffe8's 13 runs with the default CPUs ranged from 30 to 3,000 ms, and four exceeded 100 ms.

## A new connection's path

The highest rate of `uniform.toml --workers 4` was 20.4, 21.6 and 22.0 Mpps against f00ffe8's 20.9, 24.6 and 24.8. The path of an established
packet had not changed, so the suspect was the fixed cost of 200,000 new connections a second. Four changes came from `perf annotate`:

- The inbound key's spill bucket was not prefetched.
- The new slot's two prefetches were outside the prefetch loop.
- Two look-ups returned a `std::optional` through the stack, and the load waited for earlier stores.
- Choosing a port looped over up to 63 bits.

With all four: 23.8, 22.5 and 27.7 Mpps against 20.2, 24.0 and 24.0. They were not measured apart, and the gain is within the runs' spread.

## Lanes that do not wait

The yields above are gone. Replay on its own CPUs then stopped at about 1M connections a second, although those were not all busy. Each step
started its threads anew, and the threads waited for each other at the port pool, so one that was preempted made the others spin. With few
addresses that took seconds.

Now a lane defers a record whose turn has not come, and one thread runs the deferred ones last. Lanes are tasks of about 70 us that any thread can take,
so the limit of one thread for each 512 addresses is gone too. With six workers and CPUs to spare, the storm then opened 926,000 connections a second over 11 s,
of the 1,018,000 offered.

A replica's workers take lanes too when its own threads do not suffice. `connection-storm.toml --duration 11`, single runs on 32 vCPUs of a Zen 3 EPYC:

| Attempt | Connections/s over 11 s | Longest lag (ms) | Note |
| --- | --- | --- | --- |
| Four threads on five shared CPUs | 628,000 | 71 | |
| And the workers | 976,000 | 51 | |
| One thread and the workers | 727,000, 681,000 | 84, 488 | A worker fell asleep for 5 ms after each round |
| The same, and a worker polls after a lane | 738,000, 850,000 | 1,023, 1,061 | The slower replica was not bounded |
| Two threads and the workers | 964,000, 924,000 | 94, 115 | The generator fell 90 and 861 ms behind |
| A worker polls for 20 ms after a lane, not 200 us: one thread | 1,016,000, 1,016,000 | 26, 42 | 155,000 and 796,000 refusals, from 7-15M |
| The same with two threads | 1,016,000 | 28 | 1,139,000 refusals |
| **The same with four** | 1,016,000 | 26 | 170,000 refusals. Chosen |
| `"spread"`, five workers a node | 815,000; with the workers 866,000, 803,000 | 24-44 | |

Workers that helped at any lag took a sixth of the primary's CPUs while replay's own were idle, so they come last.

The four last runs had outages of 2,005, 1,164, 1,221 and 22 ms. Three nodes' workers take turns on each CPU, so a first packet's median is 1.1 ms, above the
1 ms that ends an outage. One run failed `counters`: 84,720 counts were missing and 58,077 allowed. Counts queue behind the requests at the primary, so a crash
probably loses that backlog's worth; this was not confirmed.

Before the last change, alternated with 0aefc6b at `--duration 12`: outages of 2,920, 1,381 and 1,335 ms with 8.6-12.0M refusals, against 336, 161 and 402 ms
with 44,000-679,000. So 0aefc6b misses the target on this processor too.

## Wrong guesses

- **Replay must become cheaper.** The machine had enough CPU time. It was in the workers' polling loops.
- **Replay had too few CPUs.** Five variants stopped at the same rate. The workers that should help were asleep most of the time.
- **The most polite replay is the best.** It gave the lowest latency, and moved the whole cost into the takeover.
