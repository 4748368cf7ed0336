# Five faults of the fixes for K68 to K70

## Who found it

An independent tester (a model), who read those fixes.

## How it showed

1. With an impaired trunk between the primary's switch and the replicas', all traffic moved onto the trunk. 9639e88 lost nothing there.
2. When every link was congested, the traffic moved to whichever node was not impaired yet.
3. A router's limit on echo replies kept the group unprotected, and `switchover` was refused.
4. A missing route went unnoticed if an aggregate covered it.
5. On a segment, 85% loss took up to 3.1 s to detect. A loss of 5% of the large frames alone was never detected.

## Cause

1. The nodes judged by a majority of the paths between them, and none probed the gateway.
2. Congestion looks like a throttled link.
3. So does a policer in the router's control plane.
4. The nodes compared the union of their routes.
5. A loss was judged only at the next answer, and only every fourth probe is large.

## Fix

1. `ArpPathProber` tests the gateway's path while other probes fail, and the heartbeats carry its verdict. That also lets two nodes or gateways place the blame.
2. An impaired node gives up its traffic only while both others are unimpaired. The primary's role still moves.
3. The loss of small echo requests counts only if ARP probes are lost too. An impaired primary may be switched over to an impaired replica.
4. They compare the sum over their routes.
5. Overdue answers count as lost while the peer's heartbeats arrive, and full-size probes have a window of their own.

## Tests

`test_link_faults.py` has a case for each of the first four, which fails without its fix, and `PathMonitorTest` two for the last.
 The trunk's three original cases and the limit's two now lose no packet.

## Cost and limits

The congested segment still loses 24% instead of 12.5% in the original case, whose links have 10 Mbit/s: the probes take 1.5 Mbit/s of each. While a returning router has
given its routes to only one node, that node has all the traffic. With a second node down or impaired, spread traffic uses an impaired link.
