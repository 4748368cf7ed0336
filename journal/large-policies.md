# Reloads of millions of rule elements

## Problem

A crash just after a reload of 32,000 rules of 20 prefixes stopped service for 1.7-2.0 s. A 30 MB reload deposed the primary,
and 32,768 rules of 80 ports aborted it. There were three causes, and a limit of 32,768 rules bounded none of them.

| Cause | Change |
| --- | --- |
| The policy was JSON, parsed by replay, by counter folding and for the audit events | A binary archive: 5 bytes for a prefix and 4 for a port range. The differences come first, and the last two readers stop there |
| It was one batch. Nothing commits while that crosses a link, and the link thread copies and authenticates it in one step | The rules go ahead as records, and the barrier has their hash |
| The classifier had a 330-byte bit vector row for each boundary: 2.7 GB at today's limit, by calculation | Sampled intervals with lists of partial ranges |

The figures below are from a 32-vCPU virtual machine with a load average of 35-60, so they are upper bounds.

## Getting the rules to the replicas

- A smaller encoding alone was not enough by calculation: 21 MB to two peers is 340 ms at 1 Gbit/s, above the hold limit.
- Splitting the batch in the transport would free the link thread, but later batches would still wait behind it.
- A transfer outside the log needs its own durability and its own place in snapshots.
- Records in the operator's stream need nothing new from the group protocol or the disk store. The staged bytes become
  state, so a snapshot carries them. Chosen.

The first barrier of a new group still has its rules inline, since no record can precede a policy. At the limit that cost one
takeover during the bootstrap, before any traffic, and the group was protected a second later.

## The classifier

Build and look-up times for 32,768 rules of 128 elements, from `microbenchmarks --benchmark_filter=large_firewall`:

| Version | Build: hosts, ports, wide ranges | Look-up |
| --- | --- | --- |
| 4096 sampled ranges; each partial match checked in the other fields by binary search | 374, 288, 638 ms | 4.2, 0.5, 74 us |
| 8192 sampled boundaries, eight searches in lockstep; partial matches set bits in a scratch vector | 161, 182, 408 ms | 3.6, 5.2, 13.5 us |

The second is slower for ports, and was chosen for its worst case. Up to 32,768 ranges in a field, every boundary is still
cut and the look-up is as before (76 ns at 10,000 rules). An array of chunks and a thread for each field then took the outage
with wide ranges from 928-1058 ms to 237-298 ms.

## Where replicas compile

With the compile in replay, a hot replica's outage was 237-360 ms at these sizes, which seemed enough. But a reload that also
added static mappings made a new connection wait 391-436 ms, although the workers had paused for only 19 ms. The follower
also feeds the disk log, and a connection without a synced reservation waits for two disks. Replicas now compile on another
thread from the last staged record, and the primary compiles after staging, so both finish together. The outage fell to
36-149 ms and that wait to 186 ms; what remains of it was not profiled. A cold replica still compiles at a takeover that
precedes its next increment.

Replay also committed the memory of added addresses, at seconds for each gigabyte. The main thread does that now.

## Every size, at 5cc7d7e

One run of `cmake --build build/release --target reload_benchmark && build/release/tests/operations/reload_benchmark`: a group
with the default lease and under 1,000 new connections a second, not pinned, on a 32-vCPU virtual machine with a load average
of 46. The primary crashes as soon as the rules are in force. No reload caused a takeover.

| Rules | File | In force after | Longest wait of a new connection | Outage, hot | Outage, cold |
| --- | --- | --- | --- | --- | --- |
| 32,000 of 20 hosts | 15 MB | 1.1-1.3 s | 1 ms | 52 ms | 128 ms |
| 32,768 of 80 ports | 21 MB | 2.8-2.9 s | 3 ms | 36 ms | 307 ms |
| 32,768 of 96 hosts | 64 MB | 4.2 s | 3 ms | 123 ms | 406 ms |
| 32,768 of 112 wide ranges in all four fields | 65 MB | 4.9-5.9 s | 2 ms | 149 ms | 314 ms |
| 32,768 of 128 ports, the limit | 31 MB | 3.6-3.8 s | 2 ms | 129 ms | 390 ms |
| The same, with 65,536 static mappings and exempt destinations, and 4096 more addresses | 39 MB | 4.5-4.8 s | 186 ms | 42 ms | 496 ms |
