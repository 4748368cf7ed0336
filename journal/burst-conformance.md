# The conformance suite on the fast path

## Problem

The suite called `Translator`. A worker passes most packets in `BurstProcessor` without it, and has its own checks of
TTL, MTU, hairpins and idle deadlines there.

## Design

The path is a parameter of every test. `OutputQueue` does not expose a frame's batch, so the fixture observes it: it
commits one batch after another and notes when each frame leaves.

Most tests need a packet's result to build the next one, so their bursts have one packet. The reassembly tests, the
`Bursts` tests and `BurstProperty` send longer ones.

## Can it fail?

Failed test instances on the burst path, with one fault at a time (without the slow `TcpEndpoints` test):

| Fault | Existing tests | `Bursts` | Property seeds, of 12 |
| --- | --- | --- | --- |
| A TTL of 1 passes | 3 | 0 | 12 |
| The two MTUs are swapped | 0 | 0 | 12 |
| A hairpin takes the fast path | 4 | 0 | 12 |
| `is_steady` gets time 0 | 22 | 0 | 12 |
| Fragments and ICMP errors take the fast path | 14 | 0 | 12 |
| A packet overtakes a deferred one of its flow | 0 | 3 | 12 |
| The row's batch is ignored | 1 | 0 | 12 |
| The policy's batch is ignored | 0 | 2 | 0 |
| Traffic is counted in the wrong direction | 3 | 0 | 12 |
| Held frames leave one batch early | 0 | 0 | 12 |

So the parameter alone would have missed four of ten.

## Wrong guesses

The property found no fault in the product in 300 seeds. Its first three failures were its own:

- It expected a generated ICMP error to keep its position among the frames of its flow. An error about an outbound packet
  does not depend on the connection's batch, so it leaves earlier.
- It moved the two clocks in different steps. A block's quarantine starts when the sweeper removes its last connection.
- All flows had one server, so a late reply to a reused port was the other direction of a newer flow. A burst does not
  order the two directions: a steady packet is judged before a deferred one that arrived earlier, as on two workers.
