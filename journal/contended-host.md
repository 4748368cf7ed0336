# Two failures on a contended host

**Problem.** While the host withheld 4-8 of 32 vCPUs, `crashes.toml` ended without a report, and `kenmare.toml` lost 498,269 of 149M packets with no fault.
Their logs were gone. The runs below imitate such a host, unpinned with two workers, by stopping single threads with ptrace or all processes with SIGSTOP.
That the same causes were behind the original runs is inferred.

## A fetch that never ends

A worker that is 20 ms late made the primary hand over, and each new primary restarts a joining node's fetch. At the stated load a fetch takes 6 s, so one stall
in 6 s kept the group unprotected. After 60 s the bench threw its results away.

`crashes.toml --scale 0.1`, with a random worker stopped for 20-60 ms of every 70 ms or so, one run each:

| Option | Fetches for 10 crashes | Until protected |
| --- | --- | --- |
| Before | 62 | 3.1-8.4 s |
| No handover for a mere delay while the third node fetches (chosen) | 10 | 2.0-2.9 s |
| Continue a fetch under the next primary | Not built: the cut may be in the lost tail, and its sender may be the node that failed | |

While a node fetches, a stalled worker of the primary now delays new connections for up to `worker_stall_timeout_ms`. That is a second failure.
The bench now reports a run whose group is not protected again, as a failed one.

## Losses without a fault

`kenmare.toml --scale 0.05 --duration 12`:

| Stopped | Lost packets | `full_queue_packets` | Takeovers |
| --- | --- | --- | --- |
| Workers, link, replay, dispatch and disk threads, for 20-60 ms each (five runs) | 0 | 0 | 5-60 |
| Everything for 100 ms, about every 1.5 s (three runs) | 18,631; 12,569; 0 | 18,737; 12,644; 0 | 2-7 |
| Everything for 300 ms | 0 | 0 | 4 |
| Everything for 600 ms | 156,103 | 156,597 | 1 |

No node counted a drop for lack of capacity. The guess had been elections or the hold queue. In fact a generator that was stopped sends its backlog as fast as it can, into a ring that
holds 40 ms. While it is over 40 ms late it does not wait for a full ring, so it then discards the rest of the backlog at once. 0.2.0 lost 0 and 878 packets in two such runs.

The verdict stays, since a generator that waited would also hide an overload. The summary now shows `full_queue_packets` and `max_generator_lag_ms`.

## Left as it is

Six fault suites on four shared CPUs (`slow_threshold_us` 34,000-47,000 with `output_commit = "all"`) failed `loss` in 6 of 9 such runs, and in none of 9 with `"dependency"`.
The 5-57 packets were sent up to 150 ms before a `kill`. The bench gives a fault only the 50 ms before it, and none if no disturbance follows. A wider window would excuse real losses too.
