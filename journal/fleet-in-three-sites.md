# A fleet in three sites

## The question

On 48 separate machines in three sites 5 ms apart, with default settings, does a machine's loss cost its shards 50 ms, and a site's loss under 1 s, with no broken connection?
A site's loss makes 16 shards elect at once, takes a member from every shard and one from etcd, and its return makes every shard fetch at once. The adaptive election timeout has never run on a network with stalls of its own.

One host cannot answer that. 48 shards at `--scale 0.02` are 4.8 Mpps through UDP sockets, and `delay_relay` was saturated by 6 shards at a tenth of that scale: its queue reached 1.4 s, and no shard kept a primary.

## On one host

12 agents and 6 shards at `--scale 0.002`, without the relay, on a host with a load of 40 to 77. A loss is SIGSTOP, SIGKILL 3 s later, and a restart after 10 s more.
Three site losses cost the shards that lost their primary 4 to 72 ms, and no connection broke. The run showed that a merged report's `start_wall_time_ms` was the machine's boot time, which is fixed.
