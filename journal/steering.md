# Steering by heartbeats

## Problem

In 0.2.0 traffic moved when a new primary raised the fence, so it waited for a lease to end and for an election. Nothing asked whether
that primary could forward: a replica without the switch filter, with a dead switch port or with no gateway session won and kept the role.
Once any node may emit, steering can be a guess. Four far ends must make it: rings, the gateway, a shared segment and the simulator.
All use `port/router.h`.

## The decision

These options were compared by reasoning, and only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Resilient hashing | A bucket table that is rebalanced: its history differs between threads and gateways | Three nodes have six orders. The hash picks one, and its first live node gets the flow: 0.9 ns a frame in a loop of its own, with no state |
| The far end was paused | Judging lateness against the newest heartbeat of any node: it adds up to one heartbeat interval to every detection, and after a pause of the whole host the first node back makes the others look dead | One gap between observations counts for at most a third of the timeout |
| Every node is suspected | Spreading over all of them gives a third of the traffic to a node that died a moment before | Traffic stays. A node that is silent for a read lease ranks last |
| Threads of the ring's network end | One shared router: a descheduled owner stops all steering | One router for each thread |

The closed-loop generator does not call `acquire()` while a queue is backlogged, and a dead node's queue stays so. `is_backlogged()` therefore
updates the router too.

## A shared segment has no router

Every node decides, and the chosen one sends gratuitous ARP. The views must agree.

| Heartbeats from | Fails when |
| --- | --- |
| The peer network | A node that is cut from its peers suspects both, and fights for the addresses |
| The segment | A node whose port only sends suspects both, and attracts traffic that it cannot receive |
| **Both: a node is suspected only if both are silent** | Two independent faults |

- A new owner's announcement can be overtaken by the previous owner's last one. Heartbeats carry a count of steering ARP packets, and the owner announces
  again whenever another node's count changes.
- Heartbeats are unicast. As broadcasts, up to 6,000 a second would reach every router's CPU.
- A node that has just started has heard nobody, and would choose itself. So a withdrawn node never begins a claim.

## Probes

- The switch filter's reply does not show that a port forwards: a port that is taken out of its bridge still answers. An echo from another node does.
- With two nodes left, a missing echo does not say whose port failed. A withdrawn node is therefore no witness, and a neighbour's ARP reply clears a node.
- Only a worker reads its tunnel socket, so the worker runs that probe. Every datagram from the gateway acknowledges the node's last one, so a socket that drops probes under
  overload still passes.
- A changed source address kept the old session, since both hellos named it. The gateway's hello now says that the node has moved.
- With `spread`, datagrams of three nodes alternate at a gateway socket, and one reassembly buffer would drop every frame that crosses a datagram's end. There is one for each node.

## Measured

The network of `tests/real_clients`, default timeouts, one UDP flow of about 5,000 packets/s, nothing pinned, on 32 cores with a load average of 70. Each figure is the sending
time of the lost packets, in ms. The runs did not record which node had the traffic; under that load it is not always the primary, which would explain the zeros.

| Fault of the primary | Shared segment | Tunnel |
| --- | --- | --- |
| SIGSTOP, 10 times | 0, 0, 0.2, 0.6, 1.9, 2.5, 2.8, 3.1, 3.1, 3.8 | 0, 0.9, 1.4, 1.8, 1.9, 2.0, 2.1, 2.3, 3.0, 4.2 |
| Its switch port or its data sockets pass nothing, 5 times | 30.4-31.4 | 32.2-36.4 |

## A wrong guess

`traceroute` sometimes missed its last hop, which looked like a packet lost at a change of steering. A capture showed the reply arriving. `poll` kept returning `POLLERR`
with an empty error queue, so traceroute never read it: in 43 of 2,500 runs, and in 45 of 2,500 through 0.2.0. The tests now start one process for each hop.
