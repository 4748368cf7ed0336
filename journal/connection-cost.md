# The cost of a connection

## Problem

The target was twice 0aefc6b's connection rate at half of its CPU time. **It is missed:** a connection takes about a fifth fewer instructions, and what is left is mostly page walks.

## Roofline

| Record | For each TCP connection | Random cache lines on each node |
| --- | --- | --- |
| Opening | 1 | 9: subscriber, reservations, two index buckets, two mapping buckets, block, row, expiry tick |
| Update | 2 for the handshake, about 2 for the close | 4: subscriber, index bucket, row, expiry tick |
| Expiry | 1 | 8 |

That is 33 lines, or 0.33-0.46 us at 10-14 ns for a prefetched line. A replica spent about 2 us of replay on a connection's
whole life, a third of it in the prefetch stages. The rest is instructions. By callgrind on `packet_path_benchmark`, reduced to
102,400 connections of 2,500 subscribers, a connection up to the end of its handshake (65% TCP, 2.3 packets) takes 6,748
instructions on a replica and 11,501 on the primary. No function has more than 8% of either.

## Method

On the contended 32-vCPU AMD EPYC host, runs of one binary differed by 25%, which hid every change. So a temporary patch put each
change behind a bit of a thread-local word, drew the word at random for each burst, and logged the burst's TSC time. One run of
`connection-rate.toml --scale 0.5 --workers 1 --no-pin` at 400,000 connections/s then gave 50,000-170,000 samples for each stage.
The figures are means without the outer 5% at each end. An unused bit differed by up to 3 ns, once by 5. Rows with * are from a
second run, at `--scale 0.4`.

| Change, by itself | ns before | ns after | Kept |
| --- | --- | --- | --- |
| Prefetch held frames and their headers before the release | 176 a frame | 58 | Yes |
| The primary prefetches 64 requests at a time, not 256 (32: 410; 16: 422) | 435 a request | 409 | Yes |
| The primary tests `is_steady`, and does not track the packet on a copy first | 426 a request | 411 | Yes |
| Rows are copied two words at a time, so that later copies are forwarded | 454 a replayed record | 443 | Yes |
| Replay prefetches 16, 32 or 128 records, not 64 | 434 | 469, 447, 444 | No |
| Replay prefetches the expiry tick only if the deadline falls | 447 | 450 | No |
| No prefetch of the second mapping bucket | 447 | 451 | No |
| A release store in `ExpirySchedule::schedule` | 449 | 448 | No |
| A packet that misses prefetches the spill bucket | 182 a packet | 183 | No |
| * Replay sorts each group by kind, for the branch predictor | 419 | 421 | No |
| * Replay takes no locks | 421 | 420 | No |
| * `prefetcht0` instead of `prefetchw` | 420 | 421 | No |
| Replay neither encodes nor compares: the bound for any cheaper check of divergence | 467 | 431 | No |

Computing an external address from its range, and prefetching the expiry page and the block bitmap, were not measured alone. Those
loads had 3-4% of replay's samples. Together with the first and the fourth row, on an otherwise idle 32-vCPU EPYC, alternated, with
`connection-rate.toml` overloaded at 1.2M connections/s and 6 Mpps:

| | Before | After |
| --- | --- | --- |
| Connections/s | 802,000, 786,000, 709,000 | 869,000, 894,000, 758,000 |
| The group's cores | 10.3, 10.3, 10.0 | 10.3, 10.5, 10.1 |
| Longest replay lag (ms), which nothing bounded yet | 747, 348, 224 | 1,137, 1,360, 754 |

Link-time optimization with `[[gnu::flatten]]` on `Executor::process_locked` cut the primary's instructions from 11,501 to 9,908.
Its time was not measured. It is not used, since linking one benchmark took 20 s.

## Fewer instructions

`connection_benchmark` runs whole lives: four records for each connection, of which half are TCP. Counts are by callgrind, on a copy reduced to
8,192 subscribers.

| Version | Primary: instructions | Mispredictions | Replay: instructions | Mispredictions |
| --- | --- | --- | --- | --- |
| 132078a | 15,654 | 43.5 | 10,323 | 26.3 |
| With `-O3 -march=x86-64-v2` | 15,076 | 43.8 | 10,090 | 26.3 |
| And `-flto` | 14,605 | 44.1 | 9,515 | 28.0 |
| 132078a with the changes below | 13,127 | 33.2 | 7,981 | 18.5 |

| Change | Its functions' instructions for a connection, before and after |
| --- | --- |
| The prefetchers pass on the slot | `find_connection`: 1,080 to 198 on the primary, 444 to 66 in replay. Part moved into its callers |
| An update of one row needs no `Transaction` | The constructor 446 to 230, and encoding 1,024 to 872 |
| A record's header is read in place | Replay 8,277 to 7,981 |
| A held packet with one leg leaves by the steady path's code | About 720 to 402 |

The time could not be told apart on the shared host. Two copies of each version, taking turns on one CPU, took 2,755 and 2,638 ns on the primary
before, and 2,291 and 3,098 after; replay took 1,867 and 1,787, and then 1,407 and 1,862. The prefetch stages are now about half of replay and a third of
the primary. A connection touches about 21 pages, and a nested page walk takes 20-30 ns on a busy host, not the roofline's 10-14.

`perf annotate` found three misses without a prefetch, each worth more than any of those changes:

| Miss | Share |
| --- | --- |
| A block's quarantine tick, when its last port is freed | About 330 ns a connection, where most subscribers have one |
| The index bucket of a frame that is judged again after a read barrier | 12% of an overloaded worker |
| The subscriber of a hint | `Executor::process` had 12-14% of an overloaded worker. Not measured again |

Not built, with the pages that each would save of 21: the reservations beside the subscriber's row (1), updates ordered by their row instead of their
subscriber (2), and the primary's slot in each record (2, in replay). Together they are about an eighth of the time, and the last two change the formats.

## Wrong guesses

- **Locked instructions and mispredicted branches matter.** Removing the locks and sorting the records gained nothing.
- **Encoding each record again is the waste.** It is 8% of replay.
- **Twice the rate needs only local changes.** It needs fewer records for each connection. The handshake's three follow from the rule that
  both ends must have acknowledged.
- **A specialized update would halve the instructions.** The estimate was 5,000 in replay, and the result 8,000: the cost is in dozens of functions of 50-150 instructions.
