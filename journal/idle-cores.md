# Idle cores: packing workers, and when to sleep

## Problem

Every worker and link thread polled for 200 us after its last work, so any steady traffic kept them all spinning. 0.1 Mpps took 4 cores of the three
nodes, and the reference load took 20, although its packets need about 3. The targets were 1.5 and 5 cores, with a first packet's median under 100 us.

Machine I is a shared Xeon VM, of which the runs had 4 CPUs. Machine A is a quiet 32-core Zen 3 VM.

## The roofline is the cost of a sleep

| One thread, in us | I | A |
| --- | --- | --- |
| CPU time of a timed sleep, and how late it ends | 3.5-5, 4-6 | 33, 45 |
| `send()` of 4 KB on loopback TCP, to a polling and to a sleeping receiver | 5-7, 7-10 | 6-13, 15-21 |
| Round trip, with a polling and a sleeping receiver | 13, 20 | 13-23, 57-68 |
| The sleeping receiver's CPU time, with and without a timeout in `ppoll()` | 17, 14 | 43, 29 |

The first design was measured only on I, and never polled. On A it gave 7.9 cores and a first packet of 244 us at the reference load, and 3.1 cores at 0.1 Mpps. Two sleeping
link threads alone add 90 us there. No constant suits both machines, so a node now measures the cost of a sleep when it starts.

On A, 100 us needs the primary's link thread and one replica's to poll, which is 2 of the 5 cores. Heartbeats alone wake each idle node about 6,000 times a second.

## Workers

| Option | Result |
| --- | --- |
| Each worker blocks until it has a frame | A wake-up for each packet. 0.1 Mpps on I: 0.79 cores of workers, and 1.69 in all |
| Each worker sleeps for a fixed 50 us | Not built: 16 workers would wake 320,000 times a second, which is 1.1 cores on I and over 10 on A |
| Few threads poll all workers in rounds (chosen) | 0.1 Mpps on I: 0.43 cores of workers |

A worker was a task with a `step()` already, so any thread can run it. A polling thread always looks busy, so rounds are paced at 25 us, and the time inside
the steps is then a true load. A plan is one word, and a thread that falls behind replaces it without waiting for the planner.

## Links

| Change | Why |
| --- | --- |
| At least 50 us between batches, rising with the log's rate | A batch costs three nodes about 40 us on I. It replaces the rule of [link-batching.md](link-batching.md), since paced rounds make long bursts normal |
| The slower replica gets its batches with the primary's heartbeats | It is woken for those anyway. It commits a batch only if the other replica takes over 100 us |
| A timer descriptor that keeps running | 14 us for each wake-up on A, by the table above |
| All workers send their counts at the same millisecond | One batch instead of 16 |
| A thread polls if its sleeps would cost 45% of a core | See above |

These five were not measured apart.

## Result

`kenmare.toml --scale 0.02 --workers 2`, which is 0.1 Mpps, alternated on I. All threads shared the 4 CPUs, so the latencies say little.

| | Before | After |
| --- | --- | --- |
| Cores of all nodes | 3.46, 3.36, 2.78 | 1.26, 1.27, 1.06 |
| Of those, workers | 1.65, 1.62, 1.58 | 0.23, 0.23, 0.19 |
| Of those, link threads | 1.60, 1.51, 1.20 | 0.79, 0.78, 0.60 |
| Elections without a fault, in 6 s | 0, 0, 0 | 1, 2, 3 |

On A, one or two runs each of 0a62f8f3:

| Workload | Figure | `busy_poll_us = 0` | `busy_poll_us = 200` |
| --- | --- | --- | --- |
| `kenmare.toml --duration 8` | Cores of all nodes | 6.5, 6.6 | 19.6 |
| | Median latency of all packets, and of first packets | 19, 20 us; 145, 199 us | 3 us; 75 us |
| The same with `--scale 0.02`, which is 0.1 Mpps | Cores of all nodes | 2.5; with 2 workers 2.0 | 14.2 |
| | Median latency of first packets | 319 us | 73 us |
| `crashes.toml --scale 0.5`, 7 crashes | Median and worst outage | 5.2, 7.2 ms | 3.9, 4.2 ms |
| `connection-rate.toml` at 700,000 connections and 3.5M packets a second, 6 s | Cores; p99; first packets refused | 7.7; 5.8 ms; 6,448 (**failed**) | 8.8; 0.56 ms; 0 |
| `uniform.toml --workers 4` at 16 Mpps, 20 s | Cores; p99; packets lost | 8.1; 8.4 ms; passed | 8.4; 18.9 ms; 208,459, with 2 elections (**failed**) |

**Both CPU targets and the latency target are missed there.** The reference load's 6.5 cores are 3.3 of workers, 1.9-2.0 of link threads, 0.5 of replay, 0.3 of `dispatch` and 0.2 of the disk log.
At 0.1 Mpps the link threads alone take 1.3-1.4.

The rule for polling does not do what it was meant to. The faster replica's link thread took 0.55 of a core at the reference load, so it slept. Probably a sleeping thread handles
several messages in one step, which keeps its step rate below the threshold. A lower threshold, or one on messages, is untried. So is the cause of the longer outages and of the refusals.

With the simulator's lossy link forced on the primary 3,600 times, a packet at a replica exceeded its allowed delay 8 times, and 3 times when the slower replica got every batch promptly.
That difference is within chance, and was not followed up.

## Polling under a busy log

The step rate never reached the threshold, because sleeping link threads have a round trip of 100 us and so take fewer steps. Each row adds to the one before. They are runs of `kenmare.toml` without waiting entries on A,
on three different hosts, so small differences mean little.

| Change | First packet's median, us | Cores | The two replicas' link threads |
| --- | --- | --- | --- |
| Before | 145, 199 | 6.5, 6.6 | |
| Poll from 16% of a core while the log has 8 MB/s, judged every 8 ms. Workers poll for one sleep's cost before they block, and give up threads only after three windows | 108, 103 | 8.4, 7.5 | 0.98 and 0.39; 0.84 and 0.60 |
| A polling link seals after 10 us instead of 50 (a contended host) | 100, 100 | 8.8, 8.4 | 0.70 and 0.65; 0.61 and 0.72 |
| A leaky bucket of a few sleeps instead of the window | 80, 77, 74 | 7.3, 7.1, 8.0 | 1.00 and 0.43; 1.00 and 0.37; 0.73 and 0.66 |

The last column showed the fault of the window: the replicas take turns as the one that commits, and the new one slept for 8 to 16 ms, which made it slow enough to lose its turn.
Rounds of 40 us gave 112 us and more cores, once, on a contended host.

**Five cores are out of reach at that latency.** The links take 2.4, and replay, `dispatch`, the disks and the idle workers 1.5. The primary's workers have 2.1 cores of work, which needs three threads, and on A those spin
between rounds. That spin is the `clock_gettime` in every profile of a worker: 22 to 29% at loads that leave time, and 1 to 2.5% in an overload. At 0.1 Mpps the links alone take 1.3 cores, mostly for heartbeats.

**The outage of a crash is worse than with 0.4.0.** At half scale, six crashes had a median of 2.8 ms, and 2.7 with `busy_poll_us = 200`. At full scale and some commits later, twelve had 6.7 ms against 0.4.0's 2.9.
Those runs also had a p99 of 2.7 ms outside the outages. That is about one time slice, and a rejoining node loads its state on the workers' CPUs, which the bench's nodes share. So a thread with input no longer yields its CPU.
One run each after that had a p99 of 1.1 ms, and 2.6 ms with `busy_poll_us = 200`, which still yields. Their outages were 5.2 to 6.1 and 2.2 to 9.7 ms, with elections of 2.3 to 3.1 ms. So neither the pacing nor the election
is the cause. An untested guess is that first packets wait for a disk after the takeover: without waiting entries over 1% of them take more than 1 ms even without a fault, and one slow packet extends an outage.
