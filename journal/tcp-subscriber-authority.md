# TCP tracking with the subscriber as the authority

## Problem

The [earlier tracker](tcp-tracker.md) tried to know which of several handshakes the endpoints had completed, with room for three
sequence numbers. It dropped an acceptable segment in about 100 of 1,000,000 seeds of the endpoint model, and each fix added a case.
With Linux on both ends, an upload that the server aborted stayed established, because the data that crossed the RST revived it.

## Choice

The sequence check protects the subscriber, so it need not judge the subscriber. Its segments always pass and re-anchor the
watermarks, and a row with any doubt about its numbers stops dropping. Seeds 0 to 1,000,001 pass, and pass again when each segment
may meet any version of the row from the last 500 ms, and hints arrive late.

A prototype of these rules left five problems.

| Problem | Options | Chosen |
| --- | --- | --- |
| A remote client accepts the first of the subscriber's two SYN cookies, and falls silent | A fourth number has no room. Accepting any ACK would verify forged sources | While the subscriber has sent no data, its watermark equals its ISN, so the two fields hold two ISNs |
| A stale node can pass the last ACK of a reopening, so the answered SYN must give the established timeout. A forged SYN to a closed row got it too, for 135 s | Testing the SYN-ACK's numbers against the watermarks needs every version that a node may still have | A closed row is steady for only 1 s, and the unproved timeout is given only until 2 s after that. Making closed rows never steady would send every last ACK to the primary |
| `is_steady` checks the acknowledgment too | See below | The row stores shift counts, not window scales |
| A SYN beyond the budget passed without changing its row, so the firewall never judged it | | It is dropped. An inbound handshake then costs two, which broke 30 reuses a second, so the outside's limit is 61 of 63, not 31 |
| Stored rows | A frozen reader, as for version 1 | Only 16 bytes of a row differ, so the current loader reads version 2, and the rows are converted in memory |

Converting at a random segment of 140,121 seeds failed one after the conversion: it was inside a handshake with three ISNs of the
subscriber, and kept the transitory timeout.

## The fast path

| Test, compiled alone by GCC 12 at `-O2` | Instructions | Branches |
| --- | --- | --- |
| Earlier tracker | 74 | 4 |
| Prototype | 98 | 0 |
| `is_steady` | 59 | 0 |
| `is_steady_without_hint` | 57 | 0 |

An arithmetic shift gives each distance in quarter windows, and one OR tests both. The hint's test is the stricter form of the same
code and runs first, so the common packet pays for one test. `forward_packet` of `packet_path_benchmark`, alternating on an
overloaded host, took 84, 82 and 54 ns before, and 68, 49 and 53 ns after: no slower, and too noisy to say more.

## What it costs

Dropping nothing is easy if a row never closes, so I also counted the connections that both endpoints had closed, and whose row kept
the established timeout. Each run had 100,000 seeds of one connection, of which about 57,000 closed.

| Between the subscriber and the NAT | Earlier tracker | This one |
| --- | --- | --- |
| Any order, with SYNs delayed most | 1,781 | 3,713, before the change below |
| In order | 17 | 377, and 310 after it |

In the traces that I read, a late SYN or SYN-ACK of the subscriber reopens the row, which forgets a FIN or the real ISN. In order,
those were all subscribers that listen and answer duplicate SYNs with new cookies. The change: such a reopening now keeps the
established connection's ISN as the earlier one. The rest holds a row for too long and drops no packet.

A later count, now a test, takes only connections that closed with two FINs: 114 of 12,128 kept the established timeout. In most, the remote host's FIN came
before the late cookie. That FIN now outlasts a reopening or re-anchoring that acknowledges the same remote numbers, which leaves 35. In the eight of those
that I read, the FIN acknowledged one of three or more cookies, which the row had no room for. Counting it would let a forged FIN count with one right number.
