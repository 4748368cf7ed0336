# The bench's verdict

## Problem

`passed` meant only "no violation". Four builds with a defect (`tests/system/mutant.cpp`), linked with f00ffe8 and run at
`--scale 0.001 --workers 2 --no-pin`:

| Build | f00ffe8 | Now |
| --- | --- | --- |
| Drops 1% of the packets | Passed | Fails `loss` |
| Replicas skip every 10,000th record | Passed | Fails `replay` |
| Loses the counts of every 100th batch (now every 20th) | Passed | Fails `counters` |
| Releases packets before commit | 1 of 20 kills was caught | 30 of 30 kills |

The mutants wrap three functions with the linker's `--wrap`, so the product has no new switch. The price is three mangled names in
CMake; a changed signature is a link error.

## A kill that loses what was in flight

SIGSTOP leaves the loopback socket buffers to be delivered, and a commit takes tens of microseconds.

| Option | Result |
| --- | --- |
| Delay all peer traffic, always | Not built: it changes every latency figure |
| Cut the outgoing links, stop 3 ms later | Chosen. It leaves 7 of the 10 ms that counts may lose to the product. The fault starts at the cut, since the lease runs from there; starting it at the stop would shorten every outage by 3 ms |
| The cut alone, at a small scale | Not enough on paper: 200 connections/s put 0.6 into the window, and a forgotten SYN often gets the same port again |
| Send the next scheduled connections early | Not built: the hole that follows would hide an outage of new connections |
| Add connections to make 24 | Chosen. One kill then breaks 11-14 connections (six runs). At the reference rate none is added |

## Which first packets were refused

A refused and a lost first packet look alike. ICMP answers are limited to 50 a second for a subscriber, so they show when there were
refusals but not how many. The nodes' drop counters show both, to 50 ms. The bench matches those counts with lost first packets, and
falls back on ICMP where it has no counters.

The first version matched refusals only after it had delimited the outages. `under-attack.toml` then failed with a switchover of
3,999 ms and no lost packet: the flood reached its quota just after the fault, and the refusals counted as outage. That had been a
documented flaw, harmless while no limit applied. Refusals are now removed first, and the same run gives 13 ms.

## Counters

A count for each subscriber would cost the generator a cache miss for each packet, and one total would miss a count that goes to
the wrong subscriber. 128 buckets fit the first-level cache. The `subscriber` command scans the pool, so the nodes got a command that
lists all counters.

The limit of 10 ms cannot be applied to the last emission of every former primary:

| Case | Measured | Rule |
| --- | --- | --- |
| Kill, pinned, 1.25 Mpps | 2,141 missing; 10 ms are 12,525 | As stated |
| One-way partition, lease 200 ms, 50,000 packets/s | 8,192 missing: the primary emits for a whole lease, and its log is discarded | The 10 ms end at the cut. To meet the literal limit, a deposed primary would have to send its counts again |
| Packets dropped after translation | 794 extra counts for 794 `hold_queue_full` drops | Extra counts are allowed up to the packets lost. They can offset missing ones: 1,492 from a warm-up on a busy machine once hid the mutant. Only counting at emission would close that |

## What random workloads found

360 seeded workloads drew every key from its extremes: 1 to 2,000 subscribers, one server, timeouts of 1 s, single-protocol mixes. 30 of
them opened 175,000 connections from one or two subscribers, so that ports wrapped. None had a violation. They, and the shipped
workloads, showed these faults of the bench:

- A mix of DNS alone ended with "the NAT emitted no valid packet", because its warm-up has nothing to open.
- The table was too small for a flood whose source ports wrap. `overload.toml` lost 6,950 first packets to `table_full`, which nothing had counted.
- A group that never resumed kept the final probe waiting for ever.
- Two concurrent benches chose the same port.

Not fixed: a disturbance ends only after 64 packets at normal latency. On a machine with 50 runnable threads for 32 cores, at 100 to 10,000
packets/s, scheduling gaps stretched outages to 1-4 s while `loss_ms` stayed near the lease. A shorter gap would change the figure's definition, so the
verdict stands, and the system tests do not assert on that one check.

## Unique 5-tuples

A counter for each subscriber in place of one for each thread would only make the wrap rarer: one source port and one server have 61,440
tuples, and DNS and echo have no server port to vary. A set of all live tuples would cost a cache miss for each connection, and ignore
those that the NAT still holds. So each wrap moves the subscriber to a spare server address. Only hairpins, whose tuple the NAT chooses, use a set.

## Refusals and bursts

The bench printed PASSED for a storm that lost 460,198 packets, since any burst that caused an `overload` drop made the run
"overloaded on purpose". It also passed a run that refused 117,403 connections in its warm-up, since nothing judged `refused_connections`.

Now only `is_overload` or a `slow_workers` fault declares an overload, and a refused connection needs two pieces of evidence for a quota or the pool:

- An ICMP host unreachable during its attempts. This is for each generator thread, not each subscriber, since the NAT limits its answers. It
  alone is too weak, because a full table is answered too.
- As many refusals in the nodes' counters. This alone is too weak in a crash, which loses the last counts.

With both a quota and an overload at work in the warm-up, the first can still hide the second. In the measured period, `lost_packets` shows it.
