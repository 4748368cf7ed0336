# Snapshot transfer and the disk writers as tasks

## Problem

The snapshot server, the fetcher and the two disk writers each owned threads, slept, and blocked on sockets and on the
audit trail. The simulator could not run them, and their timeouts had no unit tests. A fetch must not get slower,
since the group is unprotected until it ends.

## Decisions

Only the chosen options were built, so the others have no figures.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a task's thread wait for a socket? | `Task::wait_for_work`, which the task forwards to `poll` on its channel. The simulator never calls it | An epoll thread that wakes tasks: one more context switch for each chunk. Only a 1 ms timer: with 512 KiB in flight, at most about 0.5 GB/s |
| How many tasks send snapshots? | One for each peer | One for all: two cold replicas fetch at the same time, and each would get half of a core |
| Who judges the 2 s timeout? | The channel's user, from a progress count and its own time | The channel: the simulator would test its own copy. Counting whole messages: a large one on a slow link would time out |
| A second request from one peer | It waits, with keepalives, until the first transfer ends | Replacing the first: a late request of an abandoned attempt would abort a running fetch |
| The audit backfill | Keeps its threads, behind `BlockingBulkChannel` | A task: it reads real files, which the simulator does not have |

## Result

Download time of a full state, in ms, at `--scale 0.05 --workers 2 --no-pin` and 75,000 packets a second. Four
alternated runs of each version, two fetches in each. The machine's load average was 46 to 64 on 32 cores, so the
figures show no slowdown, and are too noisy to show a gain.

| Version | Each fetch | Median |
| --- | --- | --- |
| f00ffe8 | 297, 319, 264, 213, 221, 149, 355, 253 | 259 |
| Tasks | 237, 237, 111, 269, 153, 201, 142, 130 | 177 |

## A wrong guess

We assumed that one request for an audit flush was enough. After a write error, the trail's next round retried only the
failed blocks, and left the flush for its timer. The old caller had hidden that by repeating the request every
500 ms. `DurableBatchTest`, whose timer is an hour, failed. The trail now runs the second round by itself.
