# Probes that yield

## Problem

[The redesign](one-way-to-judge-a-path.md) sent probes at a fixed rate. That took 5.3 to 11.7 Mbit/s of a link where 0.4.0 took 3.6, and a router's limit on probes or a policer looked
like a lossy link. [A review](replaced-checks-0.5.0.md) listed the checks that had been loosened for it.

A lower fixed rate cannot work. At 264 full-size probes a second, a loss of 5% hits about 10 in 800 ms, and fewer than five in about 2% of the cases.

## Design

The judge and the published measurement are unchanged. Two invariants replace the fixed rate:

| Invariant | Mechanism |
| --- | --- |
| The probes do not cause the loss that they report | `ProbePacer`: trains of 3, trains of 10 after a loss, and single probes once tails are dropped or a queue stands. Only a gap within a train is the link's loss. Behind a router, the single probes slow down to its limit |
| A kind of probe that the network is not known to pass says nothing about one link | `RouterPath` falls back from forwarded probes to echo requests, and on a routed link to ARP. Peers use an EtherType of their own while IPv4 passes between no two of them. A lone gateway without a probe address needs no answer from a router that has never given one |

The trains are 0.4.0's idea. They now exist once, below all three ports, on injected time.

## Results in simulated time

| Check | Before | Now |
| --- | --- | --- |
| Probe load, with and without probe addresses | 5.3 and 11.7 Mbit/s | At most 3.6 |
| A loss of 5% or more, at 11 ratios and sizes | One miss allowed in 900 ms, at one ratio | 1,000 of 1,000 in 800 ms |
| A loss of 0.1% for 10 s | Not tested | At most 1 of 1,000 runs is impaired |
| A policer or a queue at up to 94% load | Not tested | No impairment, and at most 0.2% loss; none with the queue |
| Congestion of all links moves an address | 1 and 12 of 30 seeds | 0 of 30, at two link rates each |
| A low MTU moves the traffic | 310 ms | At most 250 ms |
| Routers that filter both kinds, or pass 30 to 500 echo requests a second for three nodes | Never protected, and 20% loss kept its traffic | Protected, and 20% loss is demoted within 900 ms |
| A surviving gateway whose link then fails | Gave up its claim until the dead one was absent | Keeps it until it hears the other |

With real processes on four shared vCPUs, `probes_add_to_congestion` lost 19.2 and 19.3% against its restored bound of 22%. The fixed rate had passed all 133 cases of `measure_link_faults.py` on a
quiet 32-core machine, so its earlier failures on shared vCPUs did not recur. The trains passed all 133 in one run on four busy vCPUs, in at most 777 ms.
Against the fixed rate's run, a low MTU is found about 90 ms sooner. A throttle with a long queue takes about 120 ms longer, probably because a delay needs three answers and the probes have yielded by then.

## What failed

| First version | What showed it | Change |
| --- | --- | --- |
| Silence measured from the send time of the oldest unanswered probe | A queue of over 250 ms looked like silence, both gateways blamed each other, and the last loss came after 1,176 ms | From the last arrival |
| Trains retried at least every 20 s behind a low limit | Each retry cost the other nodes a probe, and they slowed down to two a second | The time doubles up to 10 minutes, and a single loss slows nothing |
| Slowing down after one lossy sample | The sample that held a fault's repair slowed a healthy link, whose next loss of 20% was missed | Two samples, and a return to the proven rate if two slower ones fail too |
| Two losses as enough in a queue | A longer route with 0.1% loss was impaired, and congestion moved an address | Three, over up to 5 s |
| Ignoring a router path that had lost one whole round | A new owner loses its first round, so behind an impaired trunk the traffic returned after 1.3 s | It must have lost tails too |

## Costs and what is left

- While the probes yield, a partial loss is found late. A queue that drops 3% takes 2 to 5 s or more. So the congestion test requires the impairment at 13.5 Mbit/s, and at its old 15 only that nothing moves:
  the old probes had caused most of that overload.
- A test takes 12 Mbit/s on each path, for 250 ms after a single loss.
- Behind a shared limit of 30 echo requests a second, a low MTU toward the node takes up to 6 s.
- On a segment, ARP cannot confirm a loss, since the claims need the router's limit on it. With probe addresses, a router that limits both kinds can therefore end the protection briefly at a retry.
- The pacer's rules for a router's limit were tuned on one seed of the simulated routers.
