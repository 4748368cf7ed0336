# A primary whose links lose packets

## Problem

At 9dab8247, seeds 10705 and 30990 reported P5: a stray packet waited 119 and 104 ms at a degraded replica, where 78 and 62 were allowed. The primary's outbound links lost 20%. That replica's
connection was in a retransmission timeout, and the other replica's stalled again and again for just under the commit timeout, so nobody was elected.

To count such runs, each fault of schedule 0 was replaced by that one, with 100% stray packets: 900 seeds, which are 5,400 faults. The seeds stop at their first violation.

| Variant | Late packets | Other violations |
| --- | --- | --- |
| Before | 6 | 0 |
| Probe the other link for 240 ms after a request is late, not 60 | 5 | 0 |
| While a replica is degraded, the commit timeout's margin is one round trip, not two election timeouts (chosen) | 0 | 1 |

"The delayed sends to the slower replica cause it" was not confirmed: the replica in both traces waited for TCP, not for a send. The election is still a matter of chance, since a link that loses 20% can pass
everything for 60 ms. The remaining violation, seed 210110 with that forced fault, is traffic that returns to the faulty node. It was not traced.

## The former primary took traffic again

With the seeds' own share of stray packets, 2 of 3,000 forced faults failed in another way. The deposed primary got no traffic, so none of its requests could be late, and it was `healthy` after 500 ms.
With `"spread"` it then got packets, and held them for 130 and 230 ms. The primary knew better, since the acknowledgements were late. A replica now stays `recovering` until the primary
reports it as caught up, and 0 of 3,600 failed. With an idle log the primary has too few messages to judge by, and the replica still returns.
