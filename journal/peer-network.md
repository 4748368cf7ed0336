# The peer network: encryption and dead connections

## The first design: a MAC and no encryption

The link thread sends every log byte to two peers, up to 500 MB/s each, so the MAC is on the critical path.
Measured with one throw-away loop for each primitive, on the AMD EPYC VM (libsodium 1.0.18, OpenSSL 3.0):

| Primitive | 256 B | 1,400 B | 30 KB |
| --- | --- | --- | --- |
| libsodium keyed BLAKE2b | 637 ns | 2,500 ns | 50.8 us |
| libsodium SipHash-2-4 (64-bit tag) | 95 ns | 484 ns | 10.1 us |
| libsodium Poly1305 with a ChaCha20 one-time key | 311 ns | 611 ns | 8.0 us |
| libsodium GMAC (AES-GCM with no plaintext) | 92 ns | 386 ns | 6.9 us |
| OpenSSL GMAC | 374 ns | 615 ns | 6.6 us |
| OpenSSL Poly1305 | 427 ns | 730 ns | 3.4 us |

Poly1305 from libsodium was chosen. GMAC is 14% faster on large batches, but libsodium has it only with AES-NI
and only for one contiguous buffer, and a message is a header plus a body in the log: the copy would take back
much of the gain. OpenSSL's Poly1305 wins only on large batches, and would be a second cryptographic library.
It is the next step if the link thread becomes the limit: at 500 MB/s to each peer the tags take about 30% of
that core, and would take 12%. It changes only `compute_tag`, not the wire format.

Authenticating a batch's existing xxHash checksum, and not its bytes, would be nearly free. It was rejected:
xxHash is not collision resistant, so the tag would stop accidents but no attacker.

The length has a tag of its own. Otherwise one damaged length would make the receiver wait for up to 64 MiB
while keepalives trickle in, on a connection that looks alive.

## TLS 1.3

The MAC left every subscriber's connections readable, and the peers and the tunnel each had a hand-written
handshake. TLS 1.3 with an external PSK replaced both, on condition that the link thread got no slower.

**OpenSSL was the wrong guess.** It was linked already, so the first complete version used it. A 256 B batch
and its acknowledgement then took 25-37 us, against 20-24 us with the MAC. Its fixed cost for each record was
the cause. CPU time to protect and verify one message in memory, on the AMD EPYC VM under heavy other load
(the range of three rounds):

| Library | 32 B | 256 B | 4,000 B | 16 KiB |
| --- | --- | --- | --- | --- |
| The MAC | 0.83-0.87 us | 1.1 us | 3.4-5.4 us | 12-20 us |
| OpenSSL 3.0, TLS record | 2.2-2.5 us | 2.7-2.8 us | 5.5-6.4 us | 14-19 us |
| GnuTLS 3.7, TLS record | 0.95-1.0 us | 1.2-1.3 us | 3.6-5.0 us | 12-17 us |

GnuTLS was chosen. `network_benchmark`, alternated 25 times on the same busy VM, as median (least-most):

| Batch and acknowledgement | MAC | GnuTLS |
| --- | --- | --- |
| 256 B | 19.5 us (11.0-23.1) | 20.4 us (14.0-24.6) |
| 256 B, while a client repeats handshakes with a wrong key | | 19.6 us (14.3-47.3) |
| 4 KB | 24.5 us (15.2-28.1) | 25.2 us (17.9-72.4) |
| 30 KB | 61.8 us (49.0-69.6) | 56.2 us (39.2-662) |

Three earlier pairs at 30 KB pointed the other way: 35-41 us against 38-57 us. A handshake costs 0.3-0.5 ms for
both ends together, and one round trip more than before.

| Finding | Consequence |
| --- | --- |
| If the dialer sent its hello first, a round trip would be saved. But on a slow link the acceptor would complete a second parallel attempt, which the dialer is about to close (found on paper) | The dialer sends last |
| A TLS record's length has no tag of its own, so a damaged one stalls the stream while keepalives trickle in | At first only an authentic record ended a silence. That closed every link that needs over 150 ms for 16 KiB, below 1 Mbit/s. Now each 512 bytes count too: a slow link delivers whole segments, while 150 ms of keepalives are 156 bytes |
| GnuTLS closes a connection at its ninth key update in a second | Keys change every 2^20 records. One run of 20 million records crossed 19 updates |
| GnuTLS accepts a record whose outer type was changed from 23 to 22; OpenSSL does not | Harmless: the real type is encrypted. The bit-flip tests skip that byte |

## Noticing a dead connection

TCP's retransmission timer starts at 200 ms and doubles, so after a 10 s partition a healed connection can stay
idle for several more seconds. Options, judged on paper:

- `TCP_USER_TIMEOUT`: it sees nothing of a stopped process whose kernel still acknowledges, and one fixed value
  either is slow or kills every connection of a slow link.
- Keep the old connection until a new one is up: each direction backs off separately, so the accepting end must
  be able to ask for a new one too, which needs symmetric dialing and a tie-break.
- Both ends close after 150 ms of silence, and one end dials every 50 ms. Chosen. The price is a needless
  reconnection when a link thread stalls for 150 ms, six default leases.

Datagram keys come from the TCP handshake but outlive the connection, so a one-way cut is seen as one, and
leases do not depend on TCP.
