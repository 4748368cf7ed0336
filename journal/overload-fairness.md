# Whoever causes the load is dropped first

## Problem

A worker refused every new connection while its receive queue, hold queue or stream was filling. Three real nodes with one
worker on a ring, one flooding subscriber, and 200 quiet ones that send 12,500 first packets and 37,500 others in 2.5 s (one run
each, on a machine with a load average of 40):

| Flood | First packets emitted, f00ffe8 | Now | Established packets emitted, f00ffe8 | Now |
| --- | --- | --- | --- | --- |
| Later fragments, 5 Mpps | 26 | 12,207 | 8,293 | 36,635 |
| SYNs, 8 Mpps | 166 | 11,897 | 10,559 | 35,735 |
| One UDP flow, 60 Mpps | 781 | 6,525 | 16,305 | 18,974 |

Now every quiet packet that entered the ring is emitted. The rest found it full, which in the last row no worker can prevent.

## Options

| Option | Verdict |
| --- | --- |
| A rate limit for each subscriber | A shared write for every packet, and a limit that is wrong whenever the node has room |
| Fair queues | The queue that overflows is the port's, before any code of ours |
| A count-min sketch of all packets | It overestimates, so it blames quiet subscribers |
| **Counts that never overestimate, from a sample taken only while a queue fills** | Chosen |

Nanoseconds a packet in the fixture of `packet_path_benchmark`, whose port transmits for free. Separate runs varied from 60 to
104 ns on the busy machine, so the three variants alternated within one process, and each figure is a median of those slices:

| Packets of one flow | Without the shedder | With it, no congestion | Congested |
| --- | --- | --- | --- |
| 0% | 119.6, 119.5 | 119.8, 120.2 | 122.2, 124.1 |
| 50% | 73.5, 75.1, 70.1 | 71.7, 75.5, 69.6 | 79.9, 83.7, 76.2 |
| 90% | 60.1, 41.9, 41.8 | 62.8, 41.7, 41.5 | 51.2, 37.9, 38.1 |

So dropping a steady flow saves little more than its transmission, and with a free one it costs a tenth at 50%. The gain is large
for floods that need the translator. For a steady flow the gain is that others' new connections are admitted.

## What failed

- The first filter branched on each verdict. At 50% it took 81 ns against 52, so it deepened the overload.
- A few samples from every burst cost 10 ns a packet in a general overload, since their cache misses did not overlap. Many
  samples from one burst in twelve cost 3-4 ns.
- The microbenchmark hid the cost in a real general overload. In the first burst of `overload.toml` the node delivered 4.9, 7.1
  and 6.9 Mpps, against 7.2, 10.4 and 9.5 without the shedder. Some subscriber is always above 1/512 with its openings, so the
  filter ran on every burst. Requiring an eighth of the load left 13% of the worker's cycles in the shedder; prefetching the
  sampled frames, 8%; sampling a general overload a quarter as often, 4%. Doing that from the first burst found a hundred small
  floods too late in 8 of 40 test runs, so it starts after a full sample.
- With one slot for each hash, two heavy sources that collided displaced each other for good, and the test of one subscriber's
  thousand flows failed in 2 of 72 runs. Buckets have four slots.
- With one threshold of 1/16, a popular server's later fragments counted as a flood, and a general overload lost them.
- A test of a full stream still refused quiet subscribers: the reserver of idle subscribers filled the stream to the half at
  which new connections are refused. It now stops at an eighth.
- In the fragment cache, one counter for each sender evicted 1-2 of 200 quiet datagrams under 20 floods, by hash collisions.
  The lower of two counters evicts none.

## Limits

A reordered datagram cannot be told from an inbound fragment flood with forged senders to its own external address, or to all of
them. It then lasts as long as before: 16,384 fragments of the flood. A flood with forged addresses from `inside_prefixes` looks
like a general overload.
