# The peer network: authentication and dead connections

## Which MAC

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
