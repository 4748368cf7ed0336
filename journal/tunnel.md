# The UDP tunnel and its gateway

## Frames that do not fit

A 1514-byte frame does not fit in a datagram at MTU 1500. IP fragmentation would send two packets for each
full-size frame, one nearly empty, and rules out segmentation offload. Instead frames are packed back to back
and may span datagrams. Every datagram of a burst but the last then has one size, which is what `UDP_SEGMENT`
needs, and a burst is one `sendmsg`. On loopback, sending and receiving one frame costs 5.7-6.7 us, and 32
frames of 1000 B at MTU 1500 (23 datagrams) cost 9.6-11.7 us. The price: a lost or reordered datagram also
loses the frames that cross its ends.

Only the gateway delays frames to fill datagrams (`batch_us`). A node sends in each `transmit`, since a worker
that stops being the primary might never call the port again, and a switchover would lose what it had buffered.
The node's bursts follow the gateway's anyway.

## What the tag covers

Poly1305 over the payload would cost about 0.3 us for each 1000 B frame at each end, as much as the whole hop
costs now. The payload is Internet traffic, unauthenticated on both sides of the gateway. So only the 32-byte
header has a tag (SipHash-2-4, about 30 ns), with a replay window. Nobody off the path can inject a frame, and
nobody at all can make an old epoch pass. Someone on the path can alter frames, as on any Ethernet.

## Addresses

The first plan gave each node a configured tunnel address and a port range. Letting the nodes register from
ephemeral ports leaves one address to configure, and a replaced machine needs no new tunnel setting. A node's
identity is its peer address. One port with `SO_REUSEPORT` steering was dropped: receive offload merges the
datagrams of one address pair, which would mix the queues.

## The epoch after a restart

"Take the highest epoch of two nodes" has two holes, both found while writing the rule down:

- A node that has just restarted reports 0. With a stale primary that makes two nodes, and the old epoch would
  pass. So a report of 0 does not count.
- A cut-off candidate may have promised an epoch that never started. Taking it as the fence would block the
  healthy primary for good. Any pair gives a valid bound, so the gateway takes the lowest: with three reports,
  the median.

## Headers only

The first version cut frames to 128 B on the wire and restored their length with zero bytes. It was removed
before it was used: the checker verifies every byte, so the tunnel would have had to know the generator's fill
byte and invent the payload. The generator's own `--headers-only` sends 60-110 B frames, which is less.

## On separate machines

Four 8-core VMs, hot standby, headers only. docs/tunnel.md has the final run.

**The batch interval.** It was 50 us, a guess that favoured latency. The network between the VMs is limited by
packets, not bytes, and the longer interval is better even at the median (15 s, one run each):

| Load | `batch_us` | Lost | Median | p99 |
| --- | --- | --- | --- | --- |
| 1 Mpps | 50 | 158,377 | 5.7 ms | 59 ms |
| 1 Mpps | 300 | 0 | 3.7 ms | 13 ms |
| 0.5 Mpps | 50 | 17,694 | 3.5 ms | 20 ms |
| 0.5 Mpps | 300 | 0 | 2.7 ms | 10 ms |

The default is now 300. With 50, `--find-max-rate` reached 1.78 Mpps in its 2 s trials, with two takeovers on the way.

**The first fault run, at 1 Mpps with 50 us, failed**: outages of 2.1, 2.7, 3.4 and 4.3 s, and 58 broken connections.

- In three of them a congested link cost the primary its lease while a replica was fetching a snapshot. The deposed
  primary had batches that its successor lacked, so it fetched a snapshot too, and nothing could commit until one
  fetch ended. A snapshot itself fills the network's queues, which invites this. Bulk connections now have a small
  send buffer. That went in together with the new interval, so its own gain is unmeasured. The weakness remains:
  a takeover during a catch-up costs a whole snapshot transfer.
- In the fourth, a primary that had lost the gateway stepped down for only a second, and was elected again while
  still cut off. It now stays out until the gateway answers.
- The table had been sized for a 30 s run and the run lasted 330 s, the likely cause of 1.3 million refused
  connections. The bench now refuses such a file.

**The second, at 1 Mpps with 300 us, failed too**: 1,816 broken connections, and 3% of the packets lost. Most of the
loss came while one particular machine was the primary, 4 to 58% of its traffic in 5 s intervals; in one such period the other two
could not finish catching up within 8 s. With the other primaries, each takeover cost 35 to 69 ms. Every broken
connection that either report quoted was a handshake whose four answers were all lost, which such loss rates
produce. No run showed a changed translation, a double binding or a stale epoch. The load for the final run was
set to what the slowest machine carries, and nothing else changed; it had no violation.
