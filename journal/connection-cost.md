# The cost of a connection

## Problem

The target was twice 0aefc6b's connection rate at half of its CPU time. **It is missed:** the changes below gain about a tenth.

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

## Small pools

With 64 addresses, three replay threads on shared CPUs took 3 s for one step of 18,000 reservations, since an address's records run
in order. Background replay now adds a thread for each 512 addresses, not 32.

## Wrong guesses

- **Locked instructions and mispredicted branches matter.** Removing the locks and sorting the records gained nothing.
- **Encoding each record again is the waste.** It is 8% of replay.
- **Twice the rate needs only local changes.** It needs fewer records for each connection, or a record with half of the
  instructions throughout: a fixed layout, one look-up that the prefetcher hands on, and no copies of rows. That is not built.
