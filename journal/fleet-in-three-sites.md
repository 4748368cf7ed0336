# A fleet in three sites

## The question

On 48 separate machines in three sites 5 ms apart, with default settings, does a machine's loss cost its shards 50 ms, and a site's loss under 1 s, with no broken connection?
A site's loss makes 16 shards elect at once, takes a member from every shard and one from etcd, and its return makes every shard fetch at once. The adaptive election timeout has never run on a network with stalls of its own.

One host cannot answer that. 48 shards at `--scale 0.02` are 4.8 Mpps through UDP sockets, and `delay_relay` was saturated by 6 shards at a tenth of that scale: its queue reached 1.4 s, and no shard kept a primary.

## On one host

12 agents and 6 shards at `--scale 0.002`, without the relay, on a host with a load of 40 to 77. A loss is SIGSTOP, SIGKILL 3 s later, and a restart after 10 s more.
Three site losses cost the shards that lost their primary 4 to 72 ms, and no connection broke. The run showed that a merged report's `start_wall_time_ms` was the machine's boot time, which is fixed.

## Method on separate machines

The machines are virtual, and their network is a tunnel on their own cores. The three sites have an emulated round trip of 5 ms between them. The generators, which are also the gateways, are in a fourth site, with only the
network's own 2 ms. There are as many shards as machines, each with `kenmare.toml --scale 0.02 --workers 2 --headers-only` and default settings, and etcd has a member in each site.
A loss is a silent cut from all other machines, a power loss 4 s later, and a restart 15 s after the cut. Each machine sends a plain UDP probe to another site 200 times a second.

## 12 machines

At 54cb33c7, with 4 cores each. They were too small: the median CPU load was 77%, three machines were at 100%, and the probe's worst round trip exceeded 20 ms in 65% of the seconds, up to 116 ms.
So `slow_threshold_us` rose to 27-54 ms. No connection of 1.92M broke, and no shard had an outage without a fault. One shard lost 188 packets outside its outages, which failed the verdict.

| Loss | Outage of each shard that had its traffic there, ms | Of that, packets were lost for |
| --- | --- | --- |
| A machine | 168, 57 | 28, 43 |
| A machine | 87 | 22 |
| A site | 53, 32, 68, 51 | 36, 29, 25, 26 |
| A site | 31 | 31 |

## 48 machines

One run at e748be2f, with 8 cores each and 24 generators of 4 cores. It delivered 4.77 Mpps for 400 s, and none of 7.68M probed connections broke. No violation occurred, and no packet was refused.
The median CPU load was 73%, tunnels included. The probe's worst round trip exceeded 20 ms in 22% of the seconds and 50 ms in 3%, up to 350 ms. `slow_threshold_us` was 24 to 38 ms, so the outages omit smaller delays.

| Loss | Shards with an outage | The worst one's, ms |
| --- | --- | --- |
| Five machines | 1, 1, 0, 0, 2 | 58, 15, none, none, 80 |
| Five sites | 12, 13, 15, 15, 13 | 53, 113, 42, 210, 60 |

A site's loss is far under its second. A machine's median is 15 ms only because two of the five showed no outage, presumably since they had no traffic; that of the other three is 58 ms, above the 50. Packets were lost for 8 to 60 ms, typically 21.

**The verdict failed on `loss`.** About 2 s after each site's restart, all 48 shards fetch a snapshot at once. That caused 37 further partial outages of 3 to 125 ms, each of up to 2,113 packets, and probably the losses outside outages, of up to 0.009% of a shard's packets.
The likely cause is the default `transfer_rate_mbit` of 2,000 on links that carry 2 to 4 Gbit/s and the traffic too. That was not tested with a lower rate. `max_concurrent_copies` does not limit members that merely restart.

The stalls also made shards `degraded` about 1,800 times, mostly briefly, as "the log reaches NAME too slowly". One status 20 s after the last restart had 36 of 48 shards protected.
