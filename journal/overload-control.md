# Overload control

## Problem

0.2.0 began to shed when a receive queue was three quarters full, which is tens of milliseconds of delay for every packet. Nothing stopped
the primary from accepting more than a replica could replay: a storm left 5M records of lag, and a takeover of seconds.

A threshold on the delay alone is wrong too. A scheduling gap or a takeover leaves a backlog of 10-50 ms that drains by itself, and must
refuse nothing.

## Design

One class, `OverloadDetector`, serves a worker's receive queue, the primary's requests, replay and commit dispatch. An overload begins when
the backlog has reached a new maximum ten times and takes several milliseconds to serve. A gap, however long, is one sample. During an overload any backlog refuses
new connections, so the thread stays busy and its queue short. A replica reports it in its heartbeat, and the faster replica sets the pace,
unless neither keeps up.

It replaces the shedder's fill thresholds and [the tuned yields](replay-cpus.md).

## Measurements

Single runs on a 32-vCPU AMD EPYC VM.

| Commit | Workload | Result |
| --- | --- | --- |
| b0dbcd9, without it | `connection-storm.toml` | The group collapsed |
| d5b1422 | `connection-storm.toml` | No established packet lost, but only about 1.0M of 2M connections a second accepted. Replay lag 50-300 ms, and outages of 1.1-2.5 s |
| d5b1422 | The same with `--replay-cpus 1` | Replay lag 1 s |
| d5b1422 | `overload-crash.toml` | Failed. The clients' retries made about 10M SYNs a second, more than two workers can refuse |
| 234a50c without its own change | `overload-crash.toml` at 1.2M connections a second | 705,000 opened a second. No established packet lost but in the crash, their p99 1.4 ms, replay lag 4.6 ms |
| 0807e28 | `single-faults.toml` and `crash-after-false-alarm.toml` with `"spread"` | 10,053 and 2,272 first packets refused at the reference load |

## Wrong guesses

- **Replay's backlog can be measured in time.** The age of the oldest batch rises while a burst drains, since the whole burst has nearly
  one commit time. So a replica that catches up after a pause looked overloaded. Growth is now judged in bytes.
- **Back pressure is enough for the storm.** It protects established packets. But [a connection's cost](connection-cost.md) limits replay to
  about half of the storm's rate, now that it no longer borrows the workers' CPUs.

- **Counting samples that grow is enough.** A backlog that drains unevenly is a random walk, which reaches ten sooner or later. Only new maxima count now.
- **The faster replica can always set the pace.** In a storm the slower one fell a second behind, and twice the election after the crash took over 300 ms.
- **A refusal is cheap.** A refused UDP opening was held for a read barrier and looked up again, and clients repeat it up to five times. The primary now
  drops it at once.
- **An overloaded worker can alternate between whole bursts.** A burst of openings takes half a millisecond, so a burst now opens at most 48.

## Idle reservations

They ran at 200,000 a second whatever the replicas did. Under ThreadSanitizer replay manages about 57,000, so five operations tests
failed: replicas lost their leases, and a primary without a quorum went on filling its log. No packet waits for these records, so they need
no proof of an overload. They now pause while any forwarding replica lags by 2 ms, or no replica answers. With a higher limit than
the detector's, they could start an overload themselves.

## Refusing by queueing delay

Ten new maxima and a delay of 3 ms began an overload, so a thread that the host slowed for 15 ms refused thousands of connections at half of the capacity.
`OverloadDetector` now estimates the delay from the thread's speed, and counts only what builds up outside of stalls. Its header has the three rules.
The worker, the request server, replay and dispatch all use it. A port needs only `measure_backlog()`, which the DPDK port takes from its backlog in memory.

The figures below are from the model in `opening_limiter_test.cpp`: a connection is five packets over two round trips of 20 ms, and the load is twice the capacity, with one takeover in 6 s.
"Late" is the share of established packets over 1 ms.

| Variant | Late | Accepted, of the capacity |
| --- | --- | --- |
| The overload begins at an excess of 8 ms plus half of the time that it took; the limiter's rate is frozen while the queue drains | 4.4% | 94% |
| It begins after 10 ms of growth that is steeper than a slowdown to half of the speed at 80% explains | 4.0% | 94% |
| The rate follows the openings through the drain too, over 64 ms. This is the choice | 3.6% | 94% |

All late packets are in two transients of about 85 and 115 ms, at the onset and after the takeover. Between them none is late, at 1.1, 1.5 and 4 times the capacity.
The connections that were admitted before the overload began send four more packets each, which nothing can refuse. So a p99 under 1 ms needs a run of over 20 s.

| Option | Why not |
| --- | --- |
| Begin sooner when the arrival rate has risen | It cannot tell the cold start of a storm or of a new primary from an overload. A refusal costs a client 1 s, and the transient 30 ms |
| A queue of their own for openings, which then never delay established packets | It needs no detector, but a copy of each opening and a place in its flow's order, and the later packets still overload the worker. Not built |
| The successor inherits the overload | It would shorten the second transient, and needs a bit in the heartbeat. Not built |

### Wrong guesses

- **The delay alone can set the share of openings.** Four fifths of a connection's work arrive a round trip later, so a rate estimate from the onset, which was 1.8 times the capacity, caused a second queue.
- **Tokens can expire after 250 us.** A worker whose steps take 1 ms then opened 48 connections in each, and refused 88% where 59% was the excess.
- **A good controller gets 85% of the capacity.** The bench's clients try four times, so at twice the capacity a worker refuses 5.8 openings for each unit of capacity. For 85%, a refusal may cost 2.6% of a connection: 60 ns
  beside 2.4 us. At 863af532, two workers on a 32-core AMD machine accepted 199,000 of 1.6M connections a second, at about 550 ns for each refusal, and the queue overflowed from the second retry on.
  Excess SYNs are now dropped before they are parsed. A refused datagram still needs its look-up and a copy until the next read barrier.
