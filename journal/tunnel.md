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
costs now. The payload is Internet traffic, unauthenticated on both sides of the gateway. So only the
header has a tag (SipHash-2-4, about 30 ns), with a replay window. Nobody off the path can inject a frame, and
nobody at all can make an old epoch pass. Someone on the path can alter frames, as on any Ethernet.

## Encrypting the frames

The question came up again with TLS between the peers. One hop of 32 frames at MTU 1500, as the median of 25
alternated runs on a busy VM:

| Protection | 80 B frames | 1000 B frames |
| --- | --- | --- |
| A 64-bit tag of the header, before TLS | 8.4 us | 14.2 us |
| A 128-bit tag of the header, under an exported key | 8.3 us | 14.2 us |
| AES-128-GCM from GnuTLS | 11.3 us | 51.3 us |

No library makes it free. For 1,440 B at one end, against 25 ns for the header's tag:

| Cipher | Time |
| --- | --- |
| AES-128-GCM: OpenSSL 3.0, GnuTLS 3.7, libgcrypt 1.10 | 1,150, 850, 670 ns |
| libsodium: AES-256-GCM, ChaCha20-Poly1305 | 1,320, 3,340 ns |
| AES-128-OCB from libgcrypt | 330 ns |
| AES-128-GCM from intel-ipsec-mb 1.3 | 230 ns |

So encryption became the switch `tunnel.encrypt_frames`, off by default. That default was wrong: frames crossed an IP
network readable and alterable, each before and after its translation. Since 0.3.0 it is on. For speed, intel-ipsec-mb
is the next step: it changes only `DatagramCipher`, not the wire format.

## Sessions from TLS

Reports on the TLS connection itself were rejected on paper: one lost segment would delay a fence by TCP's 200 ms.
So TCP only yields keys. A node cannot tell a restarted gateway from a stalled one, and new keys after each stall
would lose the queued frames and the steering. So both hellos name their current session, and an equal pair keeps it.

Twelve kills of the gateway, each with a restart after 10 ms, at `--scale 0.001`: outages of 44-59 ms (median 51)
with the UDP exchange of f00ffe8, and 43-64 ms (median 50.5) with TLS and a dial every 5 ms.

A fixed interval of 5 ms was wrong for long paths. Each end keeps 64 pending handshakes, so new attempts evicted
each older one before it finished: at a round trip of 400 ms, three nodes could not raise the fence in 20 s. The interval is now
5 ms for each pending attempt, up to 50 ms. A killed gateway's host refuses each attempt at once, so there it stays 5 ms.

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

Four 8-core VMs, hot standby, headers only. The last section has the final runs.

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

## The runs at 1 Mpps, repeated

The checker had since stopped counting an unanswered handshake for 5 s after any lost data packet. That was not as strict as
before: a NAT that blocks some ports loses data packets too, and then passed the check. A test now shows that.

| Checker | Lost | Result |
| --- | --- | --- |
| 15 attempts while data packets are lost. The guess: an attempt fails with p (1 - p), at most 1/4 | 36% | **586 broken.** Of 101,361 handshakes that lost four answers, 48,094, 24,883 and 13,916 lost one, two and three more, and the ratio rose to 3/4. A hairpin needs three packets in a row, so the bound does not hold for it |
| Attempts continue until one passes or four fail without a data loss | 12%, 12%, 30% | No unanswered handshake after 204,000 further attempts. **1, 6 and 144 broken** ICMP flows, which have the shortest timeout and so only eight keepalives |
| The same without faults, 150 s | 2%, 21%, 22% | 0, 0 and **4** such flows. In the last run the nodes dropped 116,000 valid packets, at four takeovers, and the network 32 million |

So the first failures were the network's: the handshakes pass when they get more attempts. The keepalive check stays as it
is, since more keepalives would cost the generator time at full rate. No run had a violation of another kind.

One later run at 0.5 Mpps, on VMs that lost 30% of the packets, had 2,025 unanswered handshakes. Its log was not kept. The
warm-up has no data packets, so its losses excuse nothing: dropping 25% on purpose on a healthy group gave 476 with the same text.

## Every fault on separate machines

A script on each machine applied the faults by role at fixed times, and used the bench's node wrapper for the stalled worker
and the exact points. The disk was really full and the clock really set. Runs before those of the last section:

| Code | Run | Result |
| --- | --- | --- |
| 332bdba | 33 faults at 0.25 Mpps, hot and cold | **Both failed**, with 300,000 broken connections. The script killed each successor in turn, so two nodes lost their memory, and the group rightly waited for a recovery until the run ended |
| 332bdba | The same at 0.4 Mpps | No violation. The network lost about 0.5% |
| 332bdba | Cold again, with the script corrected and one VM replaced | No violation. That VM's host had taken a third of its CPU time, and partial outages of up to 6.6 s came only while it was the primary |
| 332bdba | 20 partitions, power losses and slow disks | No violation |

The tables there are from 8979bff. Those 20 faults were run once more at 9974f22: no violation, outages of 39 to 58 ms, once
149 ms, and 258 ms without the gateway.

The first twelve power losses of all three nodes gave a violation in only two runs. The VMs' clocks were up to 48 ms apart,
so the last node to die had time to sync. The table in power-loss.md is from clocks that were set to within 0.2 ms before each run.

## The soak on eight cores

One 8-core VM does not carry `soak.toml`. Pinned, its one generator CPU offers 4.4 Mpps. With
`--workers 2 --generator-threads 2 --no-pin` and the default lease and stall timeout, three runs averaged 4.95 to 4.97 Mpps
without a violation, but the generator fell 0.7, 2.4 and 49 s behind, and there were 0, 1 and 2 takeovers. A node's memory
stayed between 5.3 and 5.6 GB, `state/` between 1.6 and 4.7 GB with each snapshot cycle, and `audit/` grew from 64 to 66 MB.

## The final runs

### One hop

`build/release/tests/peer/network_benchmark`: one thread sends and receives a burst on loopback, on a 32-core AMD
EPYC VM that had other work. The range of three runs.

| Burst | MTU 1500 | MTU 65535 |
| --- | --- | --- |
| 1 frame | 6.0-6.9 us | 6.5-6.7 us |
| 32 frames of 80 B | 8.0 us | 7.7-7.9 us |
| 32 frames of 1000 B | 9.6-11.7 us | 8.4-9.8 us |

### On four machines

Four 8-core AMD EPYC VMs: three nodes with `--workers 3`, and the generator and the gateway with two threads each.
The workload is `workloads/kenmare.toml`, with the commands of docs/tunnel.md and the default modes and lease. The peers and the
tunnel share one virtual network with an MTU of 60,000 and a round trip of 2 to 3 ms. It runs on the VMs' own cores, and it
is the limit in every row. A plain UDP probe beside the load saw it stall for up to 180 ms and lose packets.

The rate, for 15 s on three sets of VMs. The hosts of two VMs in the third set took their CPUs away for much of the time.

| Load | Offered | Lost, by set | Median latency in ms, by set |
| --- | --- | --- | --- |
| `--scale 0.05 --headers-only` | 0.25 Mpps | 0, 0, not kept | 2.4, 2.2, 2.3 |
| `--scale 0.1 --headers-only` | 0.5 Mpps | 0, 1.0%, 30% with 2,025 broken handshakes | 3.0, 2.9, 60 |
| `--scale 0.2 --headers-only` | 1 Mpps | 0, 21%, no report | 5.4, 35, no report |
| `--scale 0.01`, full frames | 0.41 Gbit/s | 0.9%, 17%, 45% | 4.4, 40, 67 |
| `--scale 0.02`, full frames | 0.83 Gbit/s | 1.7%, 35%, 57% | 1.9, 34, 78 |
| `--scale 0.01` with `tunnel.max_mtu = 1500` | 0.41 Gbit/s | 0.4%, 0, 66% | 1.6, 5.0, 174 |

### Faults

The same machines at `--scale 0.05 --headers-only`, the most that nearly every set carried: 250,000 packets/s, 10,000 new
connections/s and 400,000 live ones, with `disk_snapshot_interval_s = 4`. Each fault hit the primary and then a replica,
in three runs on different VMs. **No run had a violation, in 460 million checked packets.** Three of the 159 faults were
left out because the group was not protected at their time.

| Fault | Outage in ms if it hit the primary |
| --- | --- |
| `SIGKILL`, and a restart with a kept, empty, stale or corrupt disk | 40-64; once 112 |
| Power loss, and a restart with a kept, empty or corrupt disk | 35-48; once 79 |
| `SIGKILL` during a snapshot, during its own catch-up, or on a full disk | 33-59 |
| `SIGTERM` and a restart; a switchover; a pause of 10 ms | No packet lost |
| A pause of 2 s; a pause between the lease check and the transmit | 35-48 |
| One stalled worker | That worker's queue, for 340-350 |
| A full disk; a disk at 10 IOPS and 1 MiB/s; a wall clock that jumps by a day in either direction | No packet lost |
| Cut off from its peers, or its peers do not hear it | 11-26, counted from the lost packets |
| It does not hear its peers | 51-57 |
| 40 ms added to all that it sends | 42-47 |
| Cut off from its peers and the gateway | 33-68 |
| Cut off from the gateway | 244-252 |
| Paused, and its successor fails just after raising the fence (two failures) | 895-1,765 |
| `SIGKILL` of the gateway, which restarts at once | 45-52 |

No fault on a replica caused a takeover or an outage at its start. The network lost packets in between, with or without a
fault: under 0.05% in five of the six runs, and 2% in a run whose primary lost its CPUs to the host, with partial outages of
up to 10 s. A rejoining node was protected 0.3 to 1.8 s after its start, and after up to 4.9 s in that run.

| Other run | Result |
| --- | --- |
| `standby = "cold"` and `output_commit = "all"`, one run of the faults that need no partition or power loss | No violation. A crash or pause cost 146-189 ms, a stalled worker 463 ms and the double failure 1,146 ms. A switchover and a clean stop lost about 3,000 packets each |
| An exhausted pool (`--set workload.nat.external_address_count=1700`), 8 faults, three runs | No violation. Outages of 35-48 ms |
| 1 Mpps, 16 faults, three runs in which the network lost 12%, 12% and 30% | 1, 6 and 144 broken connections and no other violation. Each one quoted is an ICMP flow that lost all its keepalives, about eight |
