# What the fixes of 0.4.0 cost

`ftnat bench workloads/kenmare-failover.toml` at the stated load, alternated with 9639e88, each with its own bench, on a 32-vCPU virtual machine (AMD EPYC).
The fixes were timed together, not one by one. "Withheld" is the time for which the vCPUs waited for the host's CPUs in that run.

| Commit | Withheld | Verdict | Outages of the two crashes | Median latency; of first packets | Cores |
| --- | --- | --- | --- | --- | --- |
| 9639e88 | 455 s | Failed `loss` and `counters` | 16.5 and 67.7 ms | 93 us; 7,274 us | 16.6 |
| cf21fd1 | 100 s | Failed `outage` | 3.9 and 1,333 ms | 4.0 us; 74 us | 19.6 |
| 9639e88 | 169 s | Passed | 8.8 and 19.9 ms | 3.4 us; 66 us | 19.6 |
| cf21fd1 | 124 s | Passed | 5.9 and 51.4 ms | 4.3 us; 78 us | 19.6 |
| 9639e88 | 119 s | Passed | 3.6 and 9.9 ms | 3.4 us; 62 us | 20.0 |
| cf21fd1 | 58 s | Passed | 19.3 and 3.8 ms | 3.2 us; 62 us | 20.2 |

The host was too contended to resolve a small cost. The outage of 1,333 ms lost 52,803 packets, about 10 ms of traffic, so most of it was high latency. Its cause is unknown, and a regression is not excluded.
