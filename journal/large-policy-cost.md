# The cost of a large policy

## Problem

256 classes, 32,000 firewall rules and 65,536 exempt prefixes may cost 10% of the packet rate and 25% of the connection rate. Neither had been measured. A steady packet reads none of
the three, except its class's margins. An opening reads all of them.

The workload keys `class_count`, `firewall_rule_count` and `exempt_prefix_count` add such a policy. Its rules take turns: a blocked destination, a blocked source, a port of one subscriber, a port of one server.
None matches, so each look-up runs to its end. No exempt prefix lies among the servers, so that search always takes one path and is cheaper than with real traffic.

## The firewall was the gap

The summaries exclude a chunk of 512 rules if one dimension has no rule of it. But a rule without a source covers every source. In a mixed list each chunk has such a rule in each dimension, so a look-up
read all 63 chunks: 630 cache lines. The old microbenchmark hid that, since all of its rules had a destination.

| Option | Result |
| --- | --- |
| Sort the rules by the lists that they have, and then by their first value; take the lowest index among the chunks' matches (chosen) | See below |
| Also start each kind of rule in a new chunk | Not built: 32,768 rules leave no spare chunk. So a chunk at a border between kinds is still read |
| A hash table for each combination of prefix lengths | Not built: port ranges and lists would multiply the entries |

`measure_firewall` of `microbenchmarks`, in ns, once each on a loaded Xeon VM. The unchanged case of one rule took 22 to 53 ns, so differences below a factor of two mean nothing.

| Rules | All have a destination: before, after | Mixed: before, after |
| --- | --- | --- |
| 10,000 | 436, 94 | 1,718, 195 |
| 32,768 | 834, 248 | 8,575, 674 |

Rules with long lists gain nothing: 20 elements in each of 32,768 rules take 1 to 10 us a look-up, before and after.

The search of the exempt prefixes lost its branch. That was not measured by itself.

## In a running group

One run each of `connection-rate.toml` with four workers, on a host that withheld some CPU time. The figures are the Mpps delivered, of which a connection has five.

| Offered | Default policy | Large policy | Large policy, unsorted rules |
| --- | --- | --- | --- |
| 1.5 and 2 | | | Refusals at both |
| 3 | 3.0, no refusal | 2.9 | 2.8 |
| 4 | 3.9 | 3.8 | |
| 6 | 4.4 | 4.8 | |

At 4 Mpps the firewall still had 13% of the workers. No search for the highest rate has run with the large policy.
