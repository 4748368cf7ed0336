# PCP

## Problem

RFC 6888 requires a protocol by which subscribers open ports. Any node can receive a request, only the primary can grant it, and a client relies on the response for hours.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where a mapping lives | The policy, as a port forward; a row of the connection table | A row. A policy batch stops the workers, and subscribers must not be able to cause one. A row has quotas, expiry, undo and snapshots |
| How a request travels | A message of its own; a route request | A route request, with the fields in place of the TCP segment. It gets repetition after a takeover, the wait for the disks and output commit |
| The nonce | All 96 bits; a 64-bit hash | The hash. It fits the request and the record as they are, and only a host with the subscriber's address can guess |
| How an inbound packet finds it | A permission; the flow index, under the remote endpoint zero | The flow index. Expiry and termination need that key anyway, and the row's batch tells whether the disks have it |
| A packet from 0.0.0.0:0 | A check in the steady path; a flag that the path tests already | The row always has `kWaitsForDisk`, so the steady packet costs no instruction more |
| The repetition after the wait | A flag; slack | The deadline has 2 s of slack, within which the same request changes nothing |
| PEER's nonce | Store it; ignore it | Ignore it. The row's spare word is taken by an unconfirmed RST, and a PEER does only what a keepalive would |
| The server's address | The gateway's; a routed one | A routed one. The nodes' own addresses belong to their kernels, and are not the subscribers' gateway behind routers |
| MAP's suggestion | Grant it within the subscriber's blocks; ignore it | Ignore it. Its use is to restore a mapping that the server lost, and a port outside the reserved sets would need a further kind of record |

## Checks

The server was written without the RFC's text, and later compared with sections 7 to 9, 11, 12, 14 and 15, and with FILTER in section 13. [The conformance page](../docs/internals/nat-rules.md#pcp) lists what still differs. Two cases needed a decision:

- Section 12.1 fails a PEER whose suggestion cannot be honored, and section 12.3 ignores the suggestion of an existing connection's first PEER. Without a stored nonce no PEER is known to be the first, so every PEER of an existing connection reports its endpoint.
- Section 15.1 refuses the deletion of a port that only outbound connections have. A deletion is repeated after its wait for the disks, when its row may be gone, so that rule could refuse a deletion that has succeeded. It is not implemented.

The wire format was checked against the client of `libpcpnatpmp`, which is not packaged and so is in no test.
