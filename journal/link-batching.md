# The link thread under backlog

The link thread polls, so that a connection's first packet is committed in about 50 us. That costs a whole core, a fifth
of a primary with 4 workers, and each seal takes cache lines from every worker.

When a worker's bursts average 48 packets or more, its packets already wait in the queue. The link thread then sleeps
150 us between steps.

| `uniform.toml --workers 4` | Link thread's CPU | Median first packet |
| --- | --- | --- |
| Always polling, 19 Mpps delivered | 100% | 160 us |
| Sleeping under backlog, 29-31 Mpps delivered | 44-47% | Not comparable: the generator had a backlog |
| The same, at the end of three rate searches (17-20 Mpps) | The primary used 4.8-4.9 cores | 690-840 us |

These are single runs on a busy machine, except the last row. The trade is half a core against 0.7 ms on first packets,
and only near saturation. At 5 Mpps on 16 workers the bursts are short, and the median first packet takes 45-51 us.
With `output_commit = "all"` every packet would wait, so the rule is off there.

## Other rules

The commit "Try other group-commit rules" makes the intervals switches. The method and its limits are those of
[log-transport.md](log-transport.md#method).

| When a batch is sealed | First packet at the stated load, median (us) | p99 |
| --- | --- | --- |
| At once if none is in flight, otherwise after 50 us (the product) | 47, 50, 48; then 38, 41, 50 | 205, 1,147, 2,294; then 104, 133, 137 |
| At every step | 53, 54, 47 | 655, 1,507, 160 |
| Only when none is in flight | 51, 51, 45; then 36, 41, 41 | 487, 162, 137; then 114, 116, 141 |
| Every 50 us | 62, 61, 55 | 324, 201, 135 |

A fixed timer costs about 12 us, and sealing at every step gains nothing. One batch in flight is as good as the present rule
on loopback, where a round trip is shorter than 50 us. On a longer link it would add half a round trip on average, so
the rule stays.

| Sleep under backlog | Rate search (Mpps) | Link thread's cores | Mpps for each core | First packet's median (us) |
| --- | --- | --- | --- | --- |
| None | 26.4, 25.0, 27.8 | 1.00, 1.00, 1.00 | 4.7, 4.5, 5.0 | 127, 96, 104 |
| 150 us (the product) | 21.7, 26.9, 23.4 | 0.59, 0.63, 0.70 | 4.2, 5.1, 4.5 | 492, 680, 154 |
| 1 ms | 16.0, 27.5, 25.8 | 0.44, 0.39, 0.43 | 3.3, 5.7, 5.2 | 1,704, 2,327, 2,884 |

The sleep saves the CPU that it was meant to. These runs do not show that it raises the packets for each core, since the highest
rate varies by more than the saving. 1 ms saves another 0.2 of a core for 2 ms on first packets, and was not taken.

[Later measurements](packet-rate.md#changes) replaced the sleep with a wait in `poll()`, 48 packets with 16, and 150 us with 300.

[The present rule](idle-cores.md#links) follows the log's rate instead of the workers' bursts.
