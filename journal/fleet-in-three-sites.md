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
