# A fetch filled the queue of a nearly saturated peer link

- **Found by** a model, [on separate machines](../reference-state-on-separate-machines.md), as outages of up to 0.8 s during a return. Script: `tests/known_bugs/fetch_congests_peer_link`.
- **Symptom.** The log and the heartbeats wait behind a snapshot for tens of milliseconds, or are lost with it.
- **Cause.** The window of 512 KiB is 4 ms of a free gigabit, but 60 ms of the 70 Mbit/s that other traffic leaves. TCP fills a smaller queue until it overflows.
- **Wrong guess.** The four streams are not the cause: 0.5.0 queues as much with one.
- **Fix.** `BulkDelayControl` scales the window of all bulk connections to a peer by their round trip, as Vegas and LEDBAT do. The kernel offers neither without a module.
  A small window also needs small writes with `MSG_EOR`, since Linux takes a whole segment of 64 KiB whatever the send buffer.
- **Test.** `BulkDelayControlTest` on a model of a link, and the script, which `.ci/full` runs.
- **Cost.** The download takes a quarter to a half longer on that link and a busy host, and about 4% longer at 1 Gbit/s. Loopback is unchanged.

Three nodes in network namespaces on a busy host, a state of 500,000 connections or more, and a router with `tbf` at 200 Mbit/s behind the primary. Other traffic took 120 Mbit/s. The delay is that of a ping through the same queue, during the return.

| Code | Queue | Median delay, ms | Download, s | Returns |
| --- | --- | --- | --- | --- |
| 0.5.0 | 100 ms | 65-68 | 3.7-4.2 | 3 |
| Four streams | 100 ms | 47-67 | 2.9-4.5 | 14 |
| The base is renewed as soon as the window is at its least, and the window doubles whenever there is no queue | 100 ms | 13-15 | 4.0-4.4 | 2 |
| The base is renewed after 100 ms there, and the window doubles only at the start | 100 ms | 3.8-7.1 | 3.7-4.9 | 8 |
| **Periodic probes, and the base is their longest round trip**; four streams in the same minute | 100 ms | 4.0-4.9; 29 | 3.1-3.3; 2.1 | 3; 1 |
| 0.5.0; four streams | 10 ms | 8.9-9.1; 8.3-8.7 | 4.1-4.5; 4.1-4.4 | 3 each |
| The second variant | 10 ms | 6.0-6.5 | 4.6-4.9 | 2 |

The first variant took its own queue for the base, and so raised it again and again. The second followed every dip of the round trip. In a model whose other traffic adds 0 to 10 ms, or 0 to 20 ms on a long path, it used only 22% and 32% of the link,
and the chosen one 92% and 81%. Its probes cost 8 to 15% of a steady long path, so the model's tests now require 80 or 90% of the rate instead of 99%, and under 8 ms instead of 5 on a path of 20 ms.

With the second variant and without a limit on the link, five downloads took 191-280 ms before and 220-292 ms after. At 1 Gbit/s they took 366-396 and 386-421 ms.

The outages of the separate machines did not show here, with any version, so it is not proved that they are gone. Two transfers to different peers over one link can still raise each other's base, up to the whole window.
