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
