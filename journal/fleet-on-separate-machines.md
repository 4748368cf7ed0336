# The fleet on separate machines

docs/fleet-sizing.md has the final runs. The one-host test had passed from its second attempt; everything below showed
only between machines.

## Choosing the load

The guess was that header-only frames would allow most of the target, 1.25 Mpps a machine. On 4 machines, with a 25 ms lease:

| Packets/s a machine | `batch_us` | Workers | Lost | Median |
| --- | --- | --- | --- | --- |
| 500,000 | 300 | 2 | 1.95% | 10 ms |
| 250,000 | 1000 | 2 | 0.40% | 4.5 ms |
| 125,000 | 300 | 1 | 0.008% | 4.0 ms |

Losses came at the same instant on the two shards that shared a pair of machines, which pointed at the link. A UDP probe
beside the load first logged only gaps between arrivals and saw nothing: the delay builds up without a gap. Logging the
one-way delay showed 60 to 250 ms on the links of the affected shards.

## Primaries oscillated

On 16 machines the controller requested more than 30 switchovers in 10 s. Two causes:

- A shard in the middle of a switchover has no reported primary, so it was counted on no machine, and the next round
  "corrected" the gap with a new chain.
- A request was dropped as soon as its shard was unprotected, which a 25 ms lease on this network makes happen every few
  seconds. Chains were left half done.

The model in the property tests has instant switchovers, so it showed neither. Now rebalancing waits until no epoch or
member has changed for `rebalance_delay_s` and no request is open, and a request ends only with its epoch or a failed
member. The two changes were measured together: 5 switchovers in a 65 s run on 64 machines with the same lease.

## A switchover through the tunnel lost packets

The old primary handed over after 3 ms without a frame, so frames that were in flight to it for longer were dropped as
`not_primary`, and frames in flight from it could meet the new fence. A longer quiet time would only move the limit. It now
makes a round trip to the gateway before draining and another after. This relies on the path keeping the order of the
control and data datagrams; where it does not, the 3 ms remain as the margin. In the run above, outages of 5,000 to
12,000 packets came close after switchovers, though takeovers without a fault make the attribution uncertain. Afterwards,
three switchovers of a drain at 100,000 packets/s with a 200 ms lease lost none.

## The lease

With 25 ms, outages were about 60 ms, but five takeovers without a fault cost other shards packets. With 200 ms no other
shard lost any, and outages were about 265 ms. The default stays, since it suits a switched network; the sizing guide says
to set the lease above the network's longest delay.

Repeating a late link thread's lease request did not change that. At 8979bff, 64 machines with 25 ms had 16 takeovers
without a fault in 75 s, against five in 65 s earlier, on another network that stalled for over 100 ms at times.

## The failed throughput run

The first run on 64 machines delivered 15.883 Mpps and counted 29 broken connections, on a shard whose link lost 12%. The
checker now retries such handshakes (journal/tunnel.md). In the first of three repeats two links lost 18 and 19%, and their
handshakes needed 746 attempts beyond the fourth. None stayed unanswered, and no run had a violation.

## Smaller findings

- Every client used the first etcd endpoint: 0.40 cores there and 0.15 on the others at 16 machines. They now start at a
  random one.
- A round over a balanced model of 1,000 machines took 650 ms, because each member searched all machines for an emptier one.
  The emptiest is now found once.
- The checker missed a 290 ms outage on a busy host, because slow milliseconds around it diluted its share of lost packets.
  It now finds an unmarked outage by the losses alone.
