# Deferred openings

## Problem

The [overload detector](overload-control.md) needs 10 to 30 ms to tell an overload from a backlog that drains by itself, and nothing is refused until then. All packets waited in that
one queue, at each onset and after each takeover. In `overload-crash.toml`, which lasts 6 s, established packets had a p99 of 8.7 ms.

## Design

Once the receive queue's delay is 1 ms, a first packet is looked up and held, but its request waits in an `OpeningQueue`. A step whose burst is not full sends 128 of those requests.
The detector counts them as backlog, so it still decides when to refuse.

| Question | Choice | Why |
| --- | --- | --- |
| Where the frame waits | In the `HoldQueue`, with a FIFO of pointers | A later packet of its flow must find it. That packet first causes the deferred request |
| From which delay | 1 ms | Priority multiplies the openings' delay, and they are a fifth of `connection-rate.toml`'s packets. Below 1 ms it would only raise the p99 of all packets |
| Limits | Half of the hold queue, and 100 ms. Beyond those the oldest is requested at once | Deferral by itself refuses nothing |
| The deferred ones when an overload begins | All but 2,048 are requested without permission to create | Their later packets made a second backlog 110 ms on |
| Thousands of held frames in a bitmap of 32,768 bits | A hit is now confirmed in the hash table | A false hit sent a steady packet down the general path |

## The weight of a deferred opening

These are from the model in `opening_limiter_test.cpp`, at twice the capacity. "Late" is the established packets over 1 ms at the onset and after a takeover, of about 3.3M.
Without deferral 3.6% were late.

| Weight, in frames | Limiter's delay | Deferred at most | Late | Other result |
| --- | --- | --- | --- | --- |
| 4 | 4 ms | 15,000 | 2,000 and 25,000 | Refuses at 80% of the capacity if the worker has half its speed for 40 ms |
| 3 | 0.4 ms | 15,000 | 12,000 and 14,000 | The same |
| 2 | 0.4 to 2.5 ms | 15,000 | 58,000 and 200,000 | The overload begins after the queue is full |
| 2, refusing the excess | 1 ms | 15,000 | 58,000 and 135,000 | The same |
| 2.5 | 1 ms | 20,000 | 43,000 and 47,000 | Late packets after the first 110 ms |
| **2.5, refusing the excess** | 1 ms | 20,000 | 8,000 and 13,000 | |

## Wrong guesses

- **With a queue of their own, the openings need no limiter.** On one shared core that admitted the most: 290,000 a second, against 135,000 without deferral and 222,000 with the limiter at 0.4 ms.
  But most of a connection's work arrives a round trip later and cannot be deferred. In the model a limiter with a delay of 4 ms already lets that work oscillate.
- **The limiter can keep measuring admissions.** It admits none while the deferred ones drain, so its rate collapsed, the overload ended, and it began again. It now measures requests.

## Result

`overload-crash.toml` on a quiet 32-vCPU machine, one run each. The last row also has the [changes to replay and to the sweeper](largest-loads.md#the-cause-replicas-on-the-primarys-cpus).

| | Accepted each second | p99 of established packets |
| --- | --- | --- |
| Before, at 915d3a5c | 0.63M | 8.7 ms |
| Deferral, with `busy_poll_us = 200` | 0.79M | About 3 ms |
| The same with a weight of 4 and a limiter's delay of 4 ms | 0.80M | About 2 ms |
| 5d4c9b1f | 0.99M | 1.0 to 1.5 ms |
