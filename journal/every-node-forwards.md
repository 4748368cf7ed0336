# Every node forwards

## Problem

With `lease_ms = 5`, 0.2.0 already had a median outage of 6 ms. That could not be the default: a false alarm lost packets, and the deposed
primary fetched a snapshot for 6 s, during which a real crash stopped service. A false alarm had to become free.

That takes three things. A deposed primary undoes its uncommitted tail, and keeps its rows. Any node emits under a read lease, whoever
is the primary. A frame that needs a change waits unmodified at the node that received it, so another primary can answer for it.

## Where the code differs from the first design

| First design | Built | Why |
| --- | --- | --- |
| Every answer is a log record | Only those to other nodes. The primary keeps its own in memory, with their epoch and batch | A record for each of its own packets is read by both replicas and used by neither. If the batch is truncated, the frame is judged again |
| A request runs once | A packet's request may run again after a takeover. Counts run exactly once | The second run finds the first one's row, as a retransmitted packet would |
| Freeing a port and a change's visibility count from the seal | From the commit | It is later, so it is safe, and the commit's time is at hand |
| Only a primary's own writes save pre-images | A promotion's replay saves them too | It replays an uncommitted tail, and the promotion can fail |
| The fence blocks a silent node until it has emptied its rings | [Tokens](token-fence.md) | See that entry |
| Replay wakes for every batch | It collects batches for 200 us | A batch has a few records, and replay needs many for its prefetches. A holder reads its answers from the log, and does not wait for replay |
| Replicas depose a degraded primary | It also hands over by itself | It knows of its stalled worker or dead port first |
| Hairpins, ICMP errors and first fragments are requests, and an answered reopening has the established timeout | A replica also asks about a connection's packets in the 3 s after it closed | Only then can its row be that of an earlier connection with the same 5-tuple |

## What went wrong

- **GCC 12 miscompiled `(is_outbound ? source : destination) = {address, port}`.** Inbound packets left with the address 0.0.0.0.
- **The first storm without [overload control](overload-control.md) collapsed.** A primary that is faster than replay makes the replicas'
  leases lapse, so the lag now costs service at once, and not only at the next takeover.
