# The pace of the reserver

## The problem

The reserver visited 200 subscribers a millisecond, because a visit can take a block, and the audit trail is sized for that rate. So a pass over 2M subscribers took 10 s, also when it took no block.

- A recovery withholds all reserved ports, so first packets waited for the disks until the pass had ended.
- Each new primary began at the first subscriber. With a takeover every few seconds, a new group's first pass never reached the last ones. A probe in `crashes.toml` found that all waits after the warm-up were theirs.

## Options

| Option | Result |
| --- | --- |
| Eight times the rate during the quarantine (the first proposal) | It saved 4.4 of 5 s at half size. But with unknown ports every visit takes a block, so the trail would get 1.6M records a second. It also speeds up every pass of the next 8,370 s |
| A third set that only a recovery releases | Not built: the rows have no room, and it would hold ports of every subscriber for ever |
| **Charge a visit by its work** | Chosen. One that finds no work costs 1/16, and so does one in the first pass after a recovery that takes no block |

Renewing 2M subscribers then needs 0.63 s. The reserver still pauses while a replica's replay is late, while its worker has a backlog, and when an eighth of its stream is in use.

## Measurements

`ftnat bench workloads/power-loss.toml --duration 30 --set 'workload.fault[0].at_s=2'` on a 32-vCPU AMD EPYC VM, alternated. The column "after" also has the [margin](reservation-margin.md).
Three of the six runs met their timeout while the host withheld CPUs, and it withheld 45 CPU-seconds in the last one.

| | Before | After | After, disturbed |
| --- | --- | --- | --- |
| The last lost packet of the outage, s after the crash | 9.87 | 8.83 | 12.16 |
| The outage's end | 9.89 | 9.42 | 12.21 |
| `slow_threshold_us` | 6,618 | 4,911 | 6,522 |
| From that packet until under a tenth of the milliseconds have a wait of over 1 ms, s | 9.6 | **1.2** | 1.1, with another disturbance 6 s later |
| First packets' p99 after the outage, ms | 9.7 | 0.6 | 5.2 |
| Disk waits | 1,088,014 | 755,970 | 919,571 |
| The log, MB/s over the run | 75.1 | 76.2 | 73.7 |
| One node's audit trail, MB | 283 | 274 | 291 |
| The longest lag of a replica's replay, ms | 23 | 20 | 99 |
| Unplanned takeovers | 3 | 0 | 5 |

The bench raised its threshold in all three runs, so its outage hides the difference; the fourth row does not. The log and the disks get the same renewal records in a shorter time, and the trail gets none.
The remaining waits are the first packets that arrive, or are repeated, before a replica has a snapshot on disk or the pass has reached their subscriber. Those two were not measured apart.
