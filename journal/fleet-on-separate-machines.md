# The fleet on separate machines

The last section has the final runs. The one-host test had passed from its second attempt; everything below showed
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

## The final runs

The machines are 8-core AMD EPYC VMs with 32 GiB, in 8 failure domains, with 4 slots each. There are as many shards as
machines, so each runs one primary, two replicas, and the generator and gateway of a shard whose primary is elsewhere.
etcd has three 4-core VMs. The network is a tunnel on the VMs' own cores, with an MTU of 60,000 and a round trip of 2 to
3 ms. A plain UDP probe beside the load saw single links add up to 250 ms. Speeds vary between VMs and runs. Each row or
column is one run.

```sh
workload="workloads/kenmare.toml --scale $scale --workers 2"
ftnat bench $workload --duration 200 --print-shards "$count" --gateway-hosts "$hosts" >> fleet.toml
ftnat bench $workload --duration "$seconds" --headers-only --fleet fleet.toml --shards "$shard" --start-at "$start" --report part.json
```

The file sets `gateway.batch_us = 1000` and `replication.lease_ms`. All else has its default.
Benchmarking a fleet explains the commands.

### Throughput

`--scale 0.05` for 20 s with a 200 ms lease: on each machine 100,000 subscribers, 400,000 live connections, 250,000
packets/s and 10,000 new connections/s. The NAT must drop 0.5% of the offered packets.

| Machines | Delivered | Against 4 machines, for each | Live connections | New connections/s | Lost | Latency, median and p99 | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 0.993 Mpps | 100% | 1.6M | 39,886 | 0.21%, on 2 shards | 5.6 ms, 40 ms | 0 |
| 16 | 3.979 Mpps | 100.2% | 6.4M | 159,690 | 0.006%, on 3 shards | 5.4 ms, 35 ms | 0 |
| 64 | 15.801 Mpps | 99.5% | 25.6M | 638,288 | 0.69%, on 22 shards | 5.8 ms, 145 ms | 0 |
| 64 | 15.865 Mpps | 99.9% | 25.6M | 638,740 | 0.32%, on 20 shards | 6.0 ms, 108 ms | 0 |
| 64 | 15.891 Mpps | 100.0% | 25.6M | 638,728 | 0.16%, on 19 shards | 5.2 ms, 94 ms | 0 |

The load is offered, not searched for: the table shows that 64 machines each carry what 4 do, not their maximum. At
`--scale 0.1` and the default `batch_us`, 4 machines lost 2%.

In the 64-machine runs the worst link lost 3 to 19% of its shard's packets, in partial outages of up to 3 s. The first and
the third report fail with "did not resume", because one such outage reached the end of the period. Every connection
passed the final probe.

### Destroying machines

64 machines at `--scale 0.02`, which every link carried: 6.4 Mpps, 10.2M live connections and 255,000 new connections/s,
8% of the target. Two machines were destroyed about 30 s apart. In the first run, the first of them held the controller. The
generators that those two would have run were on etcd's VMs.

| 75 s with | `lease_ms = 200` | `lease_ms = 25` |
| --- | --- | --- |
| Violations | 0 in 549M packets | 0 in 545M packets |
| Outages of the shards that lost their primary | 272 and 257 ms | 71 and 61 ms |
| Packets lost by the other shards | 0 | 108,000 on 13 shards, which had 16 takeovers without a fault |
| Every shard protected again after | 12.3 and 11.2 s | 12.7 and 13.0 s |

Of the time to full redundancy, up to 10 s is `machine_timeout_s`.

On 16 machines at the same load and a 200 ms lease, three drains in a row took 2.1 to 2.4 s each. They moved nine members
and three primaries, and lost no packet.
