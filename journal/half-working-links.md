# Links that pass heartbeats but not the log

## The problem

Leases travel in small datagrams, and the log over TCP. With 20% loss, an MTU of 600 bytes or a limit of 10 Mbit/s on the
primary's link, the lease was renewed while nothing committed, so no new connection passed for as long as the fault lasted.
The lease is due to be replaced, so the fix had to be small.

## The rule

A primary lets its lease end when a sealed batch has waited one lease plus 75 ms. Only time in which both replicas answer,
reach each other and could store a batch counts.

| Option | Why not |
| --- | --- |
| Replicas stop granting when the primary's position runs ahead of theirs | One replica cannot tell its own bad link from the primary's. The primary sees both |
| Detect only a log that has stopped | A throttled log never stops. Timing one batch from seal to commit covers both |
| Step down | The old primary has the newest log and wins again, and needs a penalty with its own timer. One that stays the primary without a lease is no candidate, and the others elect as after a crash |
| Yield whenever the commit is late | With one replica down or fetching, or both logs full, nobody can take over, and established flows stop too |
| A timeout above TCP's 200 ms | A lossy link would delay new connections by 200 ms again and again, and keep its role. The price of 100 ms is a takeover after a single burst of loss on both links |
| At most one yield in some seconds, against storms | Misses a second real fault. Instead, the successor of a primary that yielded does not yield until it has once had both replicas caught up, which a network that is too slow everywhere never allows |

A barrier gets 40 ns for each byte. That also applies to the reset of a connection that acknowledges nothing for 500 ms,
which would have restarted a 30 MB barrier for ever on a link that needs longer.

## A blocked promotion

A fixed timeout cannot fit both a hot standby and a cold one with ten million rows. A counter in replay and in the index
rebuild would touch every inner loop. The CPU time of the follower thread, which takes part in all of that work, needs no
hook: it stands still exactly when that thread is blocked. Here the node does step down, since the old primary is gone and
the third node needs its vote. It stands again once the thread has run.

## The status

A replica was "caught up" again as soon as each stall ended. With real 20% loss on a replica's link, the group said
`protected` in 84 of 176 samples. A replica that falls behind while it answers heartbeats now counts as slow for a second:
10 of 176. A pause, a cut or a restart silences a replica before its batches are overdue, so those rejoin no later than before.

## Measurements

On 32 cores with a load average of 30, one run each. `ftnat bench --scale 0.05 --workers 2 --no-pin` with a 25 ms lease in a
network namespace, with nftables rules on one node's port for 3 s, in both directions:

| Fault on the primary | Lost packets before | After | After, on a replica |
| --- | --- | --- | --- |
| 20% loss | 19,233 | 979 | 0 |
| Packets above 600 bytes dropped | 24,767 | 693 | 0 |
| 10 Mbit/s | 24,796 | 616 | 0 |

With the bench's own faults at `--scale 0.02`, nine faults on the primary gave outages of 126 to 138 ms.

## What went wrong

- The bench first reported 1.1 s for the small MTU at `--scale 0.0005`. It measures from the start of a fault, and at that
  rate the first batch above 600 bytes came 0.6 s later. Starting the bench's clock at the first dropped packet changed
  the figure's definition, and still gave 1.06 s when that packet belonged to a snapshot. The real fault was that the group said
  `protected` with a link that would fail at the first burst. The primary now sends a full packet at least every 100 ms. Replicas do
  not, so one that only cannot send long packets stays useful.
- The first rule only stopped its clock while a replica's log was full. The backlog of that time then counted as lag, so an
  overload that replay could not follow caused a takeover. A full log now suspends the rule until both replicas have caught up.
- Three of 12,000 seeds failed because a simulated stream kept its retransmission delay after its link had healed. Real
  connections are replaced after 150 ms of silence.
- The simulator's outage counts from a packet until any later one passes, so established flows hid a stalled log. These faults
  are checked by the time from seal to commit.

## A fault of the primary that only one replica notices

Once replicas forwarded, their requests could wait 170 ms behind a fault of the primary's links, because the log still committed through the
other replica, whose short Acks passed. The simulator excused that. Without the excuse, and with five link faults in each seed:

| Option | Seeds that fail |
| --- | --- |
| No change | 12 of 600: 8 with a small MTU, 4 with 20% loss |
| The primary hands over whenever one replica is late | Not built: a replica's own bad link would cause elections |
| Reset a connection that stalls for 20 ms | Not built: it would pass only because simulated handshakes lose no packets |
| When a replica becomes degraded, send 1 full packet on the other link, or 8 | 13 of 1,200, or 3 |
| Chosen: one with each heartbeat, while the replica's request is 5 to 60 ms old. It needs no state | 7 of 1,800. One had a small MTU, and led to the two faults below |

With loss, both links can stall in turn for just under the commit timeout, so the excuse remains for loss alone: those packets were up to 13 ms over
their limit. Two of the 1,800 seeds still fail because the deposed primary, whose stalls come and go, gets traffic a third time.

- A candidate withdrew when its voter followed its previous, withdrawn candidacy, and the voter then did the same with the next. One election used 16 epochs.
- Each of those epochs doubled the grace period for a lagging log, to 4 s, and only a further election reset it. A second fault went unanswered meanwhile.

A later seed had a primary with no traffic of its own. No request reached it, so its log had nothing to commit for up to 100 ms. It now seals empty batches while
it probes. Letting a replica expect a batch for each request would need no probe, but would depose a primary whose workers pause for a reload.
