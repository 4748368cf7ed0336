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
