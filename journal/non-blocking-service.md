# What the packet, commit and takeover threads may wait for

## Problem

A replica whose standard error was a full pipe won an election, blocked in the follower's "caught up" message and never
started its workers, while its link thread kept the lease. The rate limiter made it worse: it held its mutex during the
write, so one blocked message blocked every thread that logged.

## The log

| Option | Result |
| --- | --- |
| `O_NONBLOCK` on descriptor 2 | Not built. The flag belongs to the open file, which the parent and the other nodes share, and a regular file ignores it |
| spdlog's `async_logger` with `overrun_oldest` | Not built. In 1.10 its flush does not wait, and its destructor joins the blocked thread, so a fatal error either loses the queue or never exits |
| A queue of 1024 messages and a detached thread that calls `write` | Chosen. It also counts failed writes, which stdio hides |

Fatal errors have two cases. An exception that reaches `main` has destroyed the node, so its message waits as long as the
pipe does. A failed assertion or `std::terminate` leaves the other threads renewing the lease, so a timer aborts the
process after 200 ms.

## The other threads

| Thread | Could it wait for a disk or DNS, itself or through a lock? |
| --- | --- |
| Workers, `lease`, `port-control`, the gateway's | Only in log calls. The gateway's name is resolved once, at start-up |
| `link` | It shares the connector's mutex, under which a refusal was logged. The durable batch is an atomic |
| `follower` | It hands batches to the audit trail, the IPFIX exporter and the disk log under mutexes that cover only their queues |
| `fetch` | Yes: every bulk channel resolved the peer's name |
| `peer-dial` | Yes: a link that was reset was dialled only after a successful look-up, so with DNS down nothing committed again |

The last two were not in the report. Each peer now has a resolver thread, and the others use its last result.

Not removed: a ring file that is not on a tmpfs is subject to writeback.
