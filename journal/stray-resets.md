# Stray RSTs ended idle connections

**Problem.** A RST with a wrong checksum, or one anywhere in the coarse window, cut an established connection's timeout to 2 or 4 minutes. The host discards both kinds, and answers only the second, with a
challenge ACK that can be lost. An idle connection then ended although both hosts kept it.

| Option | Verdict |
| --- | --- |
| Track exact sequence numbers | Every segment would write its row |
| Ignore every inbound RST | Sound, but keeps those rows 31 times longer |
| Probe the subscriber with a keepalive | The probe can be lost, or filtered by a home router |
| Count only RSTs within 64 KiB after the watermark (a prototype of 13 lines) | Passes the cases, but a genuine RST after a large download is usually further, and its row would stay for two hours |
| The same, and reclaim the other rows when room is short | Chosen. A blind RST's chance at window scale 7 falls from 1 in 146-341 to 1 in 65,536, by calculation |

**The tracker still records every RST in the window.** Only the timeout differs, by `has_unconfirmed_reset`. So the row is not steady, the same segments undo the RST under the same budget, and `SegmentVerifier`
reports a challenge ACK from a stale node, all without a new condition on the fast path. A separate flag that the fast path tests was the first plan.

**Reclaiming.** The row stores the RST's tick, which the subscriber's data advances as it would refresh a deadline. From 1.125 transitory timeouts later, the sweeper looks at the row every 4 s, and logs an ordinary
termination if the table, the address or a quota is over 75% full. Without room, a connection thus fares as it did before. The sweeper reads rows without a lock, so the termination compares the row again.
A draining address does not count as short of room: that would let a stray RST end a connection that the operator chose to keep.

**Checksums.** The node that holds a RST or FIN verifies both of its checksums, and asks for a read-only verdict if one is wrong. Dropping it would be simpler, but other packets with wrong checksums pass too.
A first fragment cannot be verified, so a fragmented RST is read-only; a fragmented FIN still counts, since data may carry it.

**Tests.** `StrayReset` in `tests/conformance`, and the unconfirmed cases of `StaleRowTest`.

## A traceroute's SYNs

A TCP traceroute sends up to 90 SYNs with different ISNs on one 5-tuple, and those after the 64th in a second were dropped as `tcp_syn_rate`. The limit exists to bound log records, so while nothing has answered,
a further SYN now passes without one. Its ISN is then unknown, and the subscriber's ACK re-anchors the row if it does start a connection. Raising the limit would need more bits in the row.
The test is `Tcp.UnansweredSynsPassAtAnyRateAndTheLastOneConnects`.
