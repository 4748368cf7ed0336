# Searching for the highest rate

## Problem

A warm-up at full scale opens 18 million entries, so a search cannot restart for each rate. It runs 2 s trials on
one warm state. The numbers below are `kenmare.toml --scale 0.02 --workers 1 --no-pin --generator-threads 3` on
8 shared cores of a busy machine, one run each. They show the size of each error, not the NAT's speed.

| Version | Result | What was wrong |
| --- | --- | --- |
| Every unemitted packet is a loss | 1.60 Mpps | With the connection rate in proportion, the busiest subscribers reach their port quota. The 3.2 Mpps trial failed on 4,024 quota drops, and so did slower ones after it |
| Quota and pool refusals excluded | 0.40 Mpps | One trial at 0.4 Mpps failed, and bisection never goes above a failure. The rings held 8,192 frames |
| A narrow failure is repeated once | 1.22 Mpps, and 14 double-bound ports | Rings and checker were sized for the workload's 0.1 Mpps. The checker's binding table filled, which made it probe 2,048 entries for each connection and lose releases |
| Everything sized for 3 Mpps a worker | 4.53 Mpps, no violation | |

The false violations first looked like early expiry in the NAT, since they hit only subscribers at their quota.
Those are simply the only ones that reuse a freed port at once.

## The backlog rule

The rings hold 40 ms of traffic, so a 2 s trial 2% above capacity loses nothing. A trial therefore also fails
if the mean latency stays above 5 ms through its last fifth. Longer trials would do the same at ten times the
duration.
