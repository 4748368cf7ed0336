# The milliseconds of a takeover

## Problem

A crash of the primary at the reference load had a median outage of about 7 ms, against a limit of 2.1 ms with the timeout of 2 ms. A build with timestamps showed these causes, on a host that withheld about one CPU.

| Cause | Evidence | Change |
| --- | --- | --- |
| One timeout for both peers | A returning node's link thread was 1 to 13 ms late about 200 times a second. Of all late link steps, 73% had slept once, with no preemption and no page fault, so the host probably woke their CPU late. The survivors' timeouts rose to 4-10 ms, and were 2.3-6.9 ms at the next crash | A timeout for each peer |
| The voter woke its 16 workers before it acknowledged the first batch | The first commit took 0.25 to 0.95 ms | A notice of an epoch wakes no worker. One that has something to repeat sleeps for at most 1 ms |
| All workers' queues grew at once | Steps of 0.4 to 5 ms that ended together, each with a few page faults. The mmap lock and TLB shootdowns are the inferred cause | `HeapReserve`, and two more arrays of the expiry schedule are prefaulted |
| A polling worker kept the other survivor's from their CPU | That one saw the epoch up to 5 ms late | It yields after work too, and has a slice of 100 us |

## Result

`crashes.toml` with seven crashes on a quiet 32-vCPU AMD EPYC VM, one run of each row. The build had timestamps, and preceded the margin of reserved ports, the parallel fetch and the new index rebuild.
Times are from the crash, in ms.

| Build | Traffic moves | Election | Writable | Outages | Threshold |
| --- | --- | --- | --- | --- | --- |
| All changes | 1.4-1.6 | 2.0-2.5 | 2.2-2.8 | 2.1, 2.4, 1.8, 2.3, 2.0, 3.6, 2.2 | 4.9 |
| A floor of 1 ms | 0.5-1.4 | 1.2-2.5 | 1.5-2.7 | 2.6, 1.2, 1.4, 2.3, 1.4, 1.1, 6.4 | 4.9 |
| Without [the bulk loops' yields](background-threads.md) | 1.1-1.5 | 1.9-2.4 | 2.2-2.6 | 2.5, 1.9, 2.0, 1.8, 2.5, 2.5, 2.6 | 4.9 |
| Without `HeapReserve` and the yield after work | 1.1-1.5 | 1.8-2.3 | 2.1-2.5 | 6.5, 2.4, 10.3, 4.7, 2.8, 2.0, 2.2 | 1.2 |
| One timeout for both peers | 1.1-1.4 | 1.8-2.2 | 2.0-2.5 | 4.3, 8.4, 4.2, 4.9, 3.9, 2.4, 8.5 | 1.2 |
| Packed workers yield after work too | 1.2-1.6 | 1.9-2.2 | 2.1-2.5 | 39.8, 14.6, 3.5, 6.6, 8.8, 3.1, 7.9 | 1.2 |

- **The target of 2.5 ms at a threshold of 1 ms is not shown.** The outages follow the threshold, and not the build. About a fifth of all milliseconds had a first packet that took about 2 ms, with no slow steady packet,
  also far from any crash. Those are probably waits for the disks. They either raise the threshold or extend an outage, which ends only after three clean milliseconds. The margin of reserved ports was meant to make them rarer, but [is removed](bugs/margin-exhausts-pool.md).
- The new primary is writable 0.2 to 0.4 ms after the election in most crashes.
- **On the quiet host, neither the timeout for each peer nor `HeapReserve` with the yield showed a gain.** They address what the contended host showed, where they were not measured apart.
- Traffic went first to the election's loser in a third of the crashes, with no visible cost. So the router still picks by index.

## The timeout's floor

| On the contended host, one run each unless two are given | 2 ms | 1 ms |
| --- | --- | --- |
| `false-alarms.toml --scale 0.1`, 60 faults: unplanned takeovers; lost packets | 3; 0 | 1; 0 |
| Its median and 90th percentile of the outage | 5.7, 23 ms | 4.1, 12.8 ms |
| `kenmare.toml --scale 0.02 --duration 2`: cores | 3.6, 3.7 | 4.6 |
| On the quiet host: changes of the forwarder in seven crashes, for each generator thread | 33 | 117 |

One millisecond gains about 0.8 ms in a crash, and caused no more elections. It doubles the heartbeats, which are most of an idle group's CPU time, and moves traffic needlessly more often. The floor stays at 2 ms.

## Cost

Without the yield after work and the short slices, that idle run took 4.0 and 3.9 cores. `uniform.toml --scale 0.1 --workers 4` at 4 Mpps took 5.8 and 5.6 cores without them, and 5.7 and 5.5 with them.
With them it had about 216 request steps of over 200 us in each run, against 0 and 111, which is not explained. The highest packet rate was not measured. A worker with a backlog does not yield.
