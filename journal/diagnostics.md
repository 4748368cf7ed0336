# Drops by subscriber, explanations and captures

## Problem

A subscriber whom a rule denied looked like one who was offline. The nodes counted drops only by reason, and `tcpdump` sees nothing behind AF_XDP or DPDK.

## Options

None of the rejected ones was built.

| Question | Option | For | Against |
| --- | --- | --- | --- |
| Where drops are counted | In the log, like traffic | Survives a crash | A flood would fill the log, and most drops never reach the primary |
| | An array by subscriber and reason | Exact | 41 reasons for 2 million subscribers, with the last endpoint: gigabytes |
| | A set-associative table on each node (chosen) | 3 bytes for each entry of `max_connections`, at most 25 MB | Entries are displaced |
| What a new entry displaces | The oldest | Simple | One scan of the pool displaces every quota drop |
| | One of the reason with the most entries (chosen) | A flood displaces only its own reason | |
| Cost in a flood | Examine every drop | Exact | Shedding must stay cheaper than forwarding, and this adds a parse and up to three cache misses |
| | 4,096 in 67 ms for each reason and worker, then one in 61 (chosen) | Bounded. A flood of one reason leaves the others exact | Estimates, which are marked |
| The rule of a drop | Match again on the node that has the frame | No change of messages | A second copy of the hairpin logic, and another policy after a reload |
| | A part of the primary's answer (chosen) | It is the rule that decided. It replaces the empty part, so no answer grows but a hairpin's | |
| `explain` | Read the rows from the admin thread | Works on a replica | A second copy of the rules, or row locks that replay does not expect |
| | A worker of the primary builds the packet, and runs it with an `Executor` that only plans (chosen) | Parsing, hairpins and the MTU are the real code | It needs a primary |
| A pool address in a rule | A new key | Explicit | Operators write `destinations`, and 0.4.0 warned that this never matches |
| | Match every inbound rule by both endpoints | Simple | `destination_ports = [22]` would start to match external port 22 |
| | Only inbound rules whose destinations have the external address and not the inside one (chosen) | Changes only rules that could not match | |

## The check

`Explanations.MatchTheFateOfEachNewConnectionAndChangeNothing` compares 1,500 predictions with the packets that follow them. It exempts one case by reasoning: a hairpin needs two entries, and the plan for its second leg
does not count the first.

## Limits

- An inbound frame is attributed by the owner of its port block, which a worker may read only within a burst. So inbound drops outside one, such as `hold_timeout` and `not_primary`, have no subscriber.
- Fragments that expire in the cache, and frames that the port refuses, have none either.
