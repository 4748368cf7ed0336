# Background threads on the workers' CPUs

## Problem

A returning node rebuilds its indexes on all of its CPUs. On a shared machine those are another node's `worker_cpus`. At nice 10 the rebuild delayed 355,000 to 623,000 steady packets by over 1 ms in each
restart, which was the p99 of `crashes.toml`. Leaving out those CPUs doubles the rebuild.

## What the scheduler can do

A small program ran a foreground thread and a spinning background thread on one CPU for 0.5 s, on Linux 7.3 with `HZ=250` in a VM. Each cell is the foreground's longest wait, and the share of its time in waits of over 1 ms. Each is one run, and
the host had other load: without a background thread the longest wait was 0.2 to 1.8 ms.

| Background thread | The foreground spins | It yields every 50 us | The same, with a slice of 100 us |
| --- | --- | --- | --- |
| Nice 10 | 4.1 ms, 9.8% | 3.5 ms, 86% | 4.0 ms, 15% |
| Nice 10, and a slice of 100 us by `sched_setattr()` | 4.1 ms, 10% | 3.6 ms, 86% | 4.0 ms, 15% |
| Nice 19, `SCHED_BATCH`, that slice | 4.1 ms, 1.6% | 4.1 ms, 44% | 3.9 ms, 2.6% |
| `SCHED_IDLE` | 1.2 ms, 0.3% | 6.7 ms, 14% | 0.3 ms, 0 |
| `SCHED_IDLE` after that slice | 4.1 ms, 0.8% | 4.1 ms, 13% | 2.9 ms, 0.8% |
| **Nice 10, and it yields every 20 us** | 1.3 ms, 0.3% | 0.7 ms, 0 | 0.3 ms, 0 |

- A slice ended only at a timer tick, so a priority decides how often the worker waits 4 ms, and not whether.
- A yield forfeits the rest of the slice. A worker that yields with the default slice thus gives a thread of nice 10 most of the CPU.
- `SCHED_IDLE` makes the waits rare, but gets 0.3% of a busy CPU, and a thread needs a privilege to leave that class. A load must finish on a busy machine too.
- Real-time priority for the workers was not tried. It needs a privilege, and two nodes' spinning workers could block each other.

## The choice

`yield_to_foreground()` in each bulk loop. It needs no list of CPUs, so it also protects a worker of another process, and works without pinning.

- A yield of over 1 ms moves the thread to another CPU.
- If a thread has waited for 50 ms while all bulk threads together had under half a CPU, it stops yielding for a second.

`crashes.toml` with seven crashes, on a quiet 32-vCPU AMD EPYC VM, one run each of a build with timestamps. All other changes of [the takeover](takeover-latency.md) are in both.

| | p99 | p99.9 | Steady packets over 1 ms | Median catch-up |
| --- | --- | --- | --- | --- |
| Without the yields | 516 us | 2,720 us | 1,250,000 | 4.7 s |
| With them | 209 us | 471 us | 40,000 | 4.7 s |
| With them, in four runs that varied other things | 174-207 us | 311-598 us | 3,000-75,000 | 4.1-4.6 s |

## Mistakes

- **The end of the yields was at first for the whole process,** and progress was counted as 25 us for each yield. Eight threads that committed memory on four CPUs, with over 1 ms for a huge page, then looked starved in each
  start. The runs above have that version.
- **The simulator wraps `sched_yield()`** as a wait for another task, so a yield by the real clock broke the replay of a seed. `SimulationTest.ReplaysASeedExactly` showed it. The function now makes the system call itself.
- On a host that withheld about one CPU in all (87 s of steal time in 101 s), the p99 stayed at 1.6 ms. Link threads with a CPU of their own were then up to 13 ms late. No change inside the guest is known to help there.
