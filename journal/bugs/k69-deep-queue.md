# K69 again: a severe throttle with a deep queue

**Found by** the `ip_throttled` cases of `measure_link_faults.py`: HTB passes 2 Mbit/s of IPv4 toward a node whose load is 14.

**Symptom.** Seven of the ten cases failed. On a segment, packets were lost or late for the whole measured 2.5 s, at b039deb too. One tunnel case took 1.9 s. With cold standbys,
a routed node's status did not name a delay.

**Cause.** There were two.

1. On a veth, a frame in the switch's queue still counts toward its sender's socket buffer. A segment's probe socket and the gateway's control socket serve all nodes, so about 280 small frames
   toward the throttled node blocked those to the healthy ones. [K89](k89-dead-peer-fills-send-buffer.md) was the same mistake.
2. A routed node's BFD sessions ended after about 350 ms, before five late answers had arrived. Its requests ended with the routes.

**Fix.** Those sockets, and the one for echo requests, have a send buffer of 16 MiB, as the data sockets had. The requests go on for a second after a router's routes have gone, and a delay that they show is the status's reason.

**Tests.** Both cases of `test_a_deep_queue_toward_one_node_does_not_block_the_frames_to_the_others` fail without the buffers. In the table, the segment's cases now take 632 to 644 ms,
the tunnel's 473 to 874 ms in eight runs, and the routed ones 256 to 431 ms. Only the table covers the second cause.

**Cost and limits.** Without `CAP_NET_ADMIN`, `net.core.wmem_max` limits the gateway's buffer. A queue that holds tens of thousands of frames still fills it.
