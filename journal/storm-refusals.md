# Refusals in a storm

## Problem

`connection-storm.toml` (2M connections a second for 5 s, with a crash) must refuse nothing. With three new seeds on a 32-vCPU virtual machine (AMD EPYC), 0.5.0 refused 0, 541,395 and 22,274 packets,
and 45238dd6, with the round's bug fixes, 4.8M, 4.2M and 241,678. The host withheld 7 to 278 s of CPU time in those sets of runs.

## The bug fixes cost little

| | 756b5d5f | With the fixes |
| --- | --- | --- |
| Instructions of a steady packet, by `scripts/test ^Instructions`, at 4e29f8a7 | 273 | 274 |
| Of a connection's life on the primary; in replay | 9,190; 4,457 | 9,401; 4,555 |
| The same three with NAT64 | 637; 14,399; 4,859 | 651; 14,796; 5,110 |
| `connection-rate.toml` at 1M a second, three alternated runs with 45238dd6: lost packets | 0, 0, 224,262 | 0, 21,568, 0 |
| Cores of replay | 1.91, 1.94, 2.35 | 1.75, 2.30, 1.82 |
| Of `dispatch`; of the disk's log | 0.52 to 0.62; 0.90 to 1.14 | 0.49 to 0.58; 0.88 to 1.00 |
| `uniform.toml --workers 4` at 12 Mpps: lost packets | 0, 0, 149,263 | 5.3M, 12,251, 0 |

`tests/system/measure_thread_times.py` prints the cores. The workers and the link threads poll, so theirs say nothing. No highest rate was searched.
The 2.3% of a connection are spread over admission, expiry, the prefetches and the pool's bits, at most 43 instructions each. They were not removed.
Instead, a RST no longer costs six locked stores to shared lines, of which three had 1.4% of the workers' busy time in a storm.

**Not explained:** the run that lost 5.3M, from which the host withheld most, also failed `violations`. The script did not print their kind, and no other run had one.

## What refuses

A temporary patch printed each onset of each `OverloadDetector`, with the queues' lengths, and `perf` sampled all CPUs. Each row is one run on a host that withheld 20 to 56 s, with its own seed.

| Build | Refused | Who began an overload |
| --- | --- | --- |
| Before | 5.9M | The workers. In the warm-up also replay, at 18 to 35 ms of work. Another program used one of replay's CPUs |
| [Replay stays on its CPUs](replay-speed.md), and its overload begins at 50 ms | 2.7M | Only workers, in waves |
| And the `RefusalLatch` | 8,543 | One request server, 23 ms after a false election |
| The same with `--workers 13` | 0 | Nobody. It failed `counters`: see below |

The disks and `dispatch` refused nothing in any of them.

**The workers had time.** They spent 22% of the storm waiting for their next round. But the host stopped a link thread for 24 to 41 ms, or the generator for up to 85, or slowed the workers to half of their speed. The detector allows only for
a thread's own stalls, so it took the following burst for an overload. The worker then refused all of its deferred openings but 2,048, although 4,000 to 8,000 of their 12,200 entries were in use. Their retries returned together a second later.

| Option | Result, in the model of `opening_limiter_test.cpp` with a storm's buffers | Choice |
| --- | --- | --- |
| Refuse from the detector's onset, as before | At 80% of the capacity, a sender's stall of 50 ms refuses 12,000. At twice the capacity, 16,000 established packets are late at the onset | |
| **Refuse once the deferred openings near their limit,** or deferral does not relieve the port | None is refused, and the same 16,000 are late. A stall of 60 ms still refuses 15,000 | Chosen |
| Refuse only after 100 ms of full bursts | Nothing is refused after 60 ms either, but 174,000 packets are late, and a real port would overflow | No |
| Also stop refusing when few bursts reach the limiter's limit | An overload with retries ends no sooner | No |
| Copy deferred frames out of the port's buffers, and defer for 500 ms | It would absorb several times as much | Not built |

The model's detector begins later than the real one, whose steps are slower under a backlog, so the real gain is larger than the model's.
A new primary's request server now also allows for the requests that the holders repeat, as it does after a stall of its own.

## Result: the target is missed, with seven of ten seeds

`connection-storm.toml --duration 11`, strict, with ten new seeds on a machine that ran nothing else. 0.5.0 had the same bench, and ran before every third seed.

| Seed | 211 | 212 | 213 | 221 | 222 | 223 | 231 | 232 | 233 | 234 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Refused packets | **667,840** | **224,102** | 0 | 0 | 0 | 0 | 0 | 0 | 0 | **123,151** |
| Outage, ms | 11.6 | 6.9 | 6.8 | 2.9 | 49.7 | 8.8 | 3.8 | 3.8 | 8.8 | 21.8 |
| CPU time that the host withheld, s | 64 | 82 | 1 | 0 | 3 | 1 | 1 | 0 | 5 | 2 |
| The generator's longest lag, ms | 35 | 30 | 1 | 2 | 6 | 10 | 4 | 13 | 22 | 26 |
| 0.5.0: refused packets | **29,804** | | | 0 | | | 0 | | | |
| 0.5.0: withheld, s | 9 | | | 1 | | | 2 | | | |

The seven other runs passed every check. Seed 234 also failed `counters`, and was not traced. Each failure had a generator that was over 25 ms late, and no pass had. So stalls that exceed the buffers probably stand in the way,
and those of 30 ms suffice in a real run. These runs are too few to show a gain over 0.5.0, and replay's cores are the same within their spread: 1.44 to 1.83 against 1.61 to 1.73.

## Whether an overload ends by itself

It does, but the retries prolong it, and more so near the capacity. Each refused connection returns up to three times, a second apart, and only the capacity that new connections leave serves those.

| Load after a burst of 2 s | Refusals end after |
| --- | --- |
| Model, 70% of the capacity after 300% | 7 s |
| Model, 80% | 9 s |
| Model, 90%, where an overloaded worker opens 93% | Over 9 s |
| `overload-crash.toml` without its crash, two workers: 350,000 a second after 1.75M | 3 s, with the last retries |
| The same with 500,000 after 1.9M, before the latch. They opened about 470,000 meanwhile | Over 8 s: 470,000 packets a second were still refused, and falling |
| `overload.toml`, after each of its bursts | Under 0.5 s |

**Open:** refusals take time too. In the 6 s of `overload-crash.toml` they reach 5M to 6M a second, and on a slow host the two workers then open almost nothing. The remedy is a cheaper refusal, above all of a datagram,
which needs a look-up and a copy until the next read barrier. These are two pairs of runs beside other programs, with 2M and 500,000 live connections:

| | With the latch | 45238dd6 | With the latch | 45238dd6 |
| --- | --- | --- | --- | --- |
| A worker's median burst, us | 48 | 34 | 45 | 39 |
| Opened each second | 137,000 | 564,000 | 195,000 | 133,000 |
| p99 of established packets, ms | 96 | 3.8 | 30 | 10 |
| Verdict | **Failed** `resumption` | Passed | Passed | **Failed** `outage` |

Both versions collapse. These runs cannot tell whether the latch raises the p99, since it includes the later onset, and the host differed.

## Wrong guesses

- **The bug fixes had slowed the opening path.** They cost 2%.
- **Replay lacks CPUs.** About three of its ten were idle, while its threads waited on the workers'.
- **The disks refuse.** No run had a `disk_wait` or a `hold_timeout`.

## Also seen

A kill just after a stall of the primary loses more traffic counts than the bench allows: 51,155 against 41,541 in the run with 13 workers. One of the three runs of 0.5.0 failed the same check.
