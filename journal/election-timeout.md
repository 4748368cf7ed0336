# The election timeout

## Problem

In 0.2.0 one 25 ms lease was the safety rule, the failure detector and the steering. The outage was 26 ms, of which the takeover took 1.
With [every node forwarding](every-node-forwards.md) the timeout only decides when to elect, so it can be as short as the network allows.
No fixed value does that: a quiet host allows 2 ms, and virtual machines with a round trip of 2-3 ms elect nobody with it.

## Options

| Option | Result |
| --- | --- |
| A fixed 3 ms | Not built. It is below the round trip of the test network |
| A multiple of the longest recent gap between answers | Rejected. The host takes a CPU away for 10-50 ms at times, so the timeout would stay at tens of milliseconds, to avoid elections that cost nothing |
| **Raise by an eighth for each gap of one to three timeouts, and decay in 4 s** | Chosen. It settles where about two gaps a second exceed it, so it follows a quantile and not the maximum |

- The range is 2-20 ms, plus the running median of the round trip to the nearer peer.
- A gap of over three timeouts is a fault, and teaches nothing. Otherwise a false alarm would slow the real crash that follows it.
- Time counts only while the detecting thread runs: a step that is late adds at most 1.5 heartbeat intervals. A node that was paused
  therefore does not suspect both peers when it resumes.
- Each heartbeat has its sender's timeout. The shortest sets the heartbeat interval, so the nodes need not agree on the timeout.
  The shortest among the live nodes also [times the steering](power-loss.md#the-steering-timeout).

## Measurements

`crashes.toml`, five crashes, on a 32-vCPU AMD EPYC VM at b0dbcd9:

| Steering | Outages (ms) | Packets lost in the median crash | CPU time that the host withheld |
| --- | --- | --- | --- |
| `"primary"` | 3.6, 3.8, 3.0, 3.4, 2.8 | 6,830 | 39 s |
| `"spread"` | 1.9, 4.2, 3.7, 10.2, 3.5 | 2,637 | 5.6 s |

[The performance page](../docs/performance.md) has the current figures.
