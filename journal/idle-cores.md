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

**The outage of a crash measured worse than with 0.4.0.** At half scale, six crashes had a median of 2.8 ms, and 2.7 with `busy_poll_us = 200`. At full scale and some commits later, twelve had 6.7 ms against 0.4.0's 2.9.
Those runs also had a p99 of 2.7 ms outside the outages. That is about one time slice, and a rejoining node loads its state on the workers' CPUs, which the bench's nodes share. So a thread with input no longer yields its CPU.
One run each after that had a p99 of 1.1 ms, and 2.6 ms with `busy_poll_us = 200`, which still yields. Their outages were 5.2 to 6.1 and 2.2 to 9.7 ms, with elections of 2.3 to 3.1 ms. So neither the pacing nor the election
is the cause. An untested guess is that first packets wait for a disk after the takeover: without waiting entries over 1% of them take more than 1 ms even without a fault, and one slow packet extends an outage.

## The outage without waiting entries

Those runs had `prefill_waiting_entries = false`, to shorten the warm-up. Eight runs of four crashes at d6ccc8c9, on a quiet machine with 32 vCPUs, varied that key, the disk and polling. None of them ran 0.4.0.

| Setup | Outages, ms | Threshold, ms | Median outage plus threshold | Disk waits | Bins over 1 ms, of the 99 before the first crash |
| --- | --- | --- | --- | --- | --- |
| With waiting entries (the default) | 3.6, 3.2, 6.3, 3.5 | 1.0 | | 1,180 | 0 |
| | 4.3, 3.5, 3.9, 4.6 | 1.0 | | 1,207 | 0 |
| Without | 8.3, 5.9, 6.9, 9.7 | 7.2 | 14.8 | 52,236 | 82 |
| | 9.8, 7.7, 7.1, 4.6 | 6.8 | 14.2 | 42,089 | 80 |
| Without, on tmpfs | 9.8, 9.4, 8.6, 8.8 | 5.3 | 14.4 | 71,391 | 87 |
| | 10.6, 11.2, 9.4, 9.1 | 4.9 | 14.8 | 51,727 | 81 |
| Without, `busy_poll_us = 200` | 4.1, 5.4, 3.9, 1.6 | 10.1 | 14.0 | 61,262 | 86 |
| Without, on tmpfs, `busy_poll_us = 200` | 8.7, 7.1, 7.0, 3.2 | 6.6 | 13.6 | 30,672 | 84 |

The threshold is `slow_threshold_us`. Of the 32 elections, 28 took 2.1 to 2.8 ms and the others 3.1 to 5.5. The losses ended within 2.2 ms.

**Measured:**

- The workload as shipped has a median of 3.7 ms, against 7.4 without waiting entries. So half of the figure came from the shortened warm-up.
- Without them, a connection is about 50 times as likely to wait for a disk. That is about two first packets in each millisecond, and most bins have a packet over 1 ms before any fault. The threshold therefore rises.
- The outage falls as the threshold rises, and their sum is 13.6 to 14.8 ms in all six runs. The run with the shortest outages has the highest threshold, so it is no evidence that polling helps.
- In 14 of the 24 crashes without waiting entries, no packet over 1 ms was delivered between 5 and 12 ms after the crash, although about 80% of the bins before the first crash had one. So no disk wait of over 1 ms ended then, and the workers were not behind. That speaks against the packing and the expiry schedule as the cause.

**Inferred:** a constant sum means that some packets are held until about 14 ms after the crash, whenever they arrived. A bin is then disturbed if it is more than the threshold before that instant.
They are probably the disk waits. The disk's speed is not what holds them, since tmpfs has the same sum.

**A guess from the code, untested:** the `dispatch` thread feeds the disk log. After a step with nothing to read, `choose_poll_delay_ns()` makes it sleep for 10 ms, and `Host::set_committed_batch()` wakes it only with `wait_for_disk`.
Nothing commits during an election, so both survivors' threads would begin that sleep 1 to 2 ms after the crash. The new primary's reservations then become durable after that sleep, a sync and a heartbeat, which is about 14 ms.
The experiment is to wake an idle dispatcher at a commit, as `ReplayDriver::report_commit()` does for replay. The sum should then fall to about the election plus one ordinary disk wait.
[It did](takeover-and-restart.md).

**Still unexplained:**

- 0.4.0 has the same sleep, and had 2.9 ms without waiting entries. Either it had fewer disk waits or its threshold was higher. Neither was examined, so a regression is neither shown nor excluded. The next comparison should use the workload as shipped.
- With waiting entries, five of the eight crashes had a second group of packets, 4.5 to 7.5 ms late, that was delivered 5 to 10 ms after the crash. One thread that waits for a time slice would look like that, which is a guess.
- The p99.9 of established packets was 8 to 19 ms in every run, and the generator itself was up to 14 to 26 ms late.

[The delay of 290 ms at a restart](catch-up.md) may be the shared disk's, and not the CPUs'. Here the slowest first packet took 227 to 284 ms in the five runs on the disk, and 24 to 36 ms in the three on tmpfs. No established packet took over 28 ms.

All of these runs precede a13110cd, which moved replay's threads back to the workers' CPUs.
