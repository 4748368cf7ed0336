# Keeping a hot replica close

One thread replays 2.2-2.8M records a second, and the stated load logs 0.5-1M. `connection-storm.toml` logs about 4M.

| Version | `connection-storm.toml`, one run each |
| --- | --- |
| Up to 4 threads on the service CPUs when 4 MiB behind | Outage 4,159 ms, 1,068,000 refused connections, 641 ms of log to replay at the takeover |
| The later stages scale with the round, and the workers' CPUs help when 6 MiB behind | Outage 32 ms, none refused, nothing to replay |

The first guess was that replay was too slow. The main fault was elsewhere: a round replayed 4 MiB but passed only
512 KiB to the counters, the audit trail and the disk, so the log could not be released, filled up, and the replica
stopped acknowledging. The two changes were made together and not measured apart.

That fix caused a new fault. At 20 Mpps and more, 6 MiB is 30 ms of traffic counts, which replay skips. A replica that
fell that far behind moved to the workers' CPUs, which on one host are the primary's: in two of three rate searches a
trial at 20 Mpps delivered only 11-12. The debt is now estimated in state records, and the workers' CPUs are used only
if they at least double the threads.

## A takeover during a fetch

On an overloaded machine one run had 40 takeovers in a minute. Each deposed primary had unreplicated batches and
fetched a snapshot. A second takeover during that fetch left the new primary with no replica at all, and stopped service
for a whole transfer. A node that has discarded its log now waits 500 ms longer before it votes, since no new primary
could commit before its fetch ends anyway. A deposed primary still fetches everything; it has no undo log.

## Catching up on the workers' CPUs, again

Two more cases of a replica taking the primary's CPUs on one host:

| Case | Symptom | Change |
| --- | --- | --- |
| After the bench's warm-up, which opens 4M connections a second | p99 of 3.9-4.2 ms in three 10 s runs of `kenmare.toml` | The bench waits for the replay. p99 76 us in one 5 s run |
| A joining node | `thirty-crashes.toml`: p99 11.8 ms, 96,960 packets lost outside outages, outages of 24-46, 74 and 339 ms. `mobile.toml`: 140,581 lost | It uses only the service CPUs until it is ready. Then: p99 9.3 ms, 43,327 lost, outages of 24-44 and 242 ms; `mobile.toml` lost none. So this was at most a part of the cause; [the rest](expiry-pacing.md) was a burst of expiries |

A short failover run before the second change had an outage of 97.5 ms, with no node joining.

## A cold replica that never caught up

One rate search of the baseline hung after its warm-up. A cold replica's log had filled up, so it could never reach the
cut of a later snapshot, and with no load the primary's log did not move on to force a fresh fetch.
`kenmare.toml --scale 0.5 --workers 4 --set replication.standby=cold --set replication.log_buffer_mb=48` reproduces it.
Such a replica now replays, and that command passes. `ColdReplayTest.ReplaysWhenItsLogFills` drives the follower alone with a
1 MiB log. With the replay switched off, its append timed out.

## A cold replica's fetch from a silent primary

The fetch of an increment blocks for 2 s when the primary falls silent, and the guess was that a takeover waits for it. It
does not: the blocked thread holds no lock, and the new primary's replica needs batches, not a snapshot. Six takeovers at
`--scale 0.005` with `cold_snapshot_interval_ms = 10` and a 100 ms lease took 130 to 144 ms. In each, the new primary's
fetch failed 2 s later. Nothing was changed.

## Longer rounds for a large debt

`connection-storm.toml` had outages of 112, 117 and 30 ms. The node's log showed 0.7-1.9M records left to replay at the takeover.

| Change | Records left | Outage (ms) |
| --- | --- | --- |
| None | 1.9M, 0.7M | 169, 109 |
| The workers' CPUs only from 500,000 records. The guess was that using them disturbed the primary | 1.4M, 1.1M | 139, 110 |
| Never the workers' CPUs | 10.4M, 9.6M | 473, 434 |
| Rounds of 32 MiB instead of 6 on those CPUs | Not recorded | 54, 37, 40 |

Each round waits until all of its threads have had a turn on CPUs that, on one host, the primary's workers keep busy.

## More CPUs for a cold rebuild

The fault suite with cold standby failed at the reference load: outages of up to 1.6 s with 8 workers, and one of 1,087 ms with 16.
The rebuild now also uses the service CPUs. A run's first rebuild went from 449, 404 and 394 ms to 372, 320 and 327 (the first
three are 3.9 s into a run, the others at the suite's first fault), and three runs with 16 workers passed. With 8, two runs
still failed, each on one outage of 1,080-1,088 ms and on the generator's lag.
