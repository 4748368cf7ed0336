# The figures of 0.5.0

One job of 45 minutes measured 3a25bb05 and 2a8fb0b0 alternately, each with its own bench, on a virtual machine with 32 vCPUs (AMD EPYC). 60 GB of its memory had been touched once.
[Performance](../docs/performance.md) has the commands and the verdicts. The sources of the release differ from 3a25bb05 only in the size of the bench's NAT64 table.

The plan was three rounds of each row. The time sufficed for one round of the packet rates, and for two and a third of the connection rates. `crashes.toml` had five crashes instead of ten.
The host withheld much CPU time from the eighth run until the first search for the packet rate, and almost none afterwards. So the crashes compare the two releases poorly, and the packet rates compare a disturbed run with two quiet ones.

These are all runs, in their order. *Steal* is the CPU time that the host withheld, and the latencies are the median and the p99 of all packets. Only the power loss had violations.

| Run | Release | Steal, s | Cores | Latency, us | Result |
| --- | --- | --- | --- | --- | --- |
| Storm | 0.5.0 | 1 | 9.3 | 29, 967 | Passed. Outage 11.8 ms |
| | 0.4.0 | 3 | 14.9 | 35, 3,310 | Failed `loss`: 1,132,505 lost, 623,208 as `overload`. 672 ms |
| | 0.5.0 | 1 | 9.2 | 28, 868 | Passed. 3.8 ms |
| | 0.4.0 | 1 | 14.7 | 28, 1,163 | Failed `loss`: 222,728 lost, 5,881 as `overload`. 152 ms |
| | 0.5.0 | 1 | 9.2 | 30, 5,964 | Failed `loss`: 204,807 lost, 205,234 as `overload`. 5.9 ms. The cause was not traced |
| | 0.4.0 | 1 | 14.5 | 30, 934 | Failed `loss`: 24,296 lost, 26,364 as `overload`. 5.8 ms |
| Crashes | 0.5.0 | 6 | 11.2 | 22, 1,851 | Passed. 8.8, 2.2, 3.7, 5.7, 5.8 ms. Protected after 4.8 to 5.8 s |
| | 0.4.0 | 226 | 20.9 | 5, 13,238 | Failed `loss`. 8.7, 7.8, 87.9, 2.1, 10.5 ms. 17.4 to 25.9 s |
| | 0.5.0 | 57 | 11.7 | 23, 3,375 | Passed. 45.4, 59.0, 11.5, 5.2, 7.1 ms. 4.8 to 6.3 s |
| | 0.4.0 | 90 | 21.5 | 4, 2,949 | Passed. 8.1, 16.9, 4.5, 2.7, 2.6 ms. 14.3 to 25.1 s |
| | 0.5.0 | 22 | 11.7 | 23, 3,080 | Passed. 6.6, 8.0, 5.2, 9.2, 5.1 ms. 4.8 to 8.7 s |
| | 0.4.0 | 71 | 21.4 | 4, 4,456 | Failed `loss`. 4.2, 10.2, 2.8, 3.0, 9.2 ms. 16.2 to 24.9 s |
| Reference load; 0.1 Mpps | Both | 8; 0 | | | The first round. All four passed |
| Connection rate | 0.5.0 | 33 | 9.0 | 116, 377 | 0.489M held, 1.28M for 2 s |
| | With records | 22 | 9.1 | 118, 950 | 0.442M, 1.30M |
| | 0.4.0 | 45 | 10.2 | 240, 819 | 0.529M, 0.77M |
| Packet rate | 0.5.0 | 55 | 8.6 | 43, 180 | 13.8 Mpps held, 15.1 for 2 s |
| | IPv6 | 1 | 8.5 | 28, 266 | 8.5, 11.0 |
| | 0.4.0 | 1 | 8.1 | 36, 639 | 13.3, 24.0 |
| `carrier.toml` | 0.5.0 | 0 | 12.9 | 29, 401 | Passed. The election took 2.4 ms, the losses ended after 1.1 ms, and the outage after 21.8 ms |
| Reference load; 0.1 Mpps | Both | 0 | | | The other two rounds. All eight passed |
| `power-loss.toml` | 0.5.0 | 1 | 9.7 | 21, 373 | Failed `violations`, `refusal` and `counters`. See below |
| Connection rate | 0.5.0 | 1 | 10.8 | 209, 745 | 1.026M, 1.30M |
| | With records | 0 | 11.4 | 223, 934 | 1.103M, 1.51M |
| | 0.4.0 | 0 | 10.6 | 213, 819 | 0.830M, 0.83M |
| | 0.5.0 | 0 | 10.4 | 182, 598 | 1.051M, 1.24M |

Each search's limit was the NAT, and not the generator. The search with records held more than those without, so the searches vary by more than the records cost.

## The power loss

[The nodes' logs](takeover-and-restart.md#the-copy-of-a-fetched-state) had shown new connections passing after 13.4 s, in runs that ended once the group was protected. This run went on to its report, and the packets say less.
The group was protected after 13.8 s, but the last loss of the outage came at 23.1 s. 495,688 first packets were dropped as `disk_wait`, 241,964 as `overload` and 61,674 as `hold_timeout`.
2,101,495 connections never got a first packet through, which includes those that began while no node served.

The probable cause is the known one: a recovery quarantines all reserved ports, and 2M subscribers take 10 s to reserve new ones. That was not traced in this run.
The violations were 133 broken connections and 410 packets with a changed translation, as a lost tail allows. No port was bound twice. How many counts were missing was not kept.
