# The TCP tracker's handshake, and its record budget

The handshake logic here was [replaced](tcp-subscriber-authority.md). The quota and the budget remain.

## Problem

The tracker took the latest SYN-ACK for the server's, and called a connection established when it had seen one. A
server with SYN cookies answers each retransmitted SYN with another ISN, so a late SYN-ACK put the real one out of the
window: 5 of 700 real connections hung. A SYN flood toward a listening subscriber made established rows that filled its
quota for two hours. And one connection could write a record for every packet: 2,000 for 2,000 SYNs.

The row has 48 bytes, of which the tracker has 16: three sequence numbers and 32 bits.

## Which ISN

| Option | Records for an ordinary connection, without its expiry | Why not |
| --- | --- | --- |
| Before: the latest SYN-ACK | 4 | Wrong |
| Do not log the SYN-ACK; take the ISN from the client's ACK | 4 | The server's window scale is only in the SYN-ACK, and a client alone could make a row established. Not built |
| Log both; an ACK selects among two stored ISNs | 5 | Chosen |

The added record is needed anyway: the ACK changes the timeout. A third ISN has no room, so an ACK that matches neither
is stored as tentative, and counts when the other end sends from that number. That also covers Fast Open, whose first ACK
may be lost. From the outside nothing less than the exact number or that confirmation completes a handshake, because the
source of a SYN may be forged. Until then every segment passes, so an error of the tracker costs a shorter timeout and
no packet.

## What the endpoint model found

`TcpEndpoints` runs four connections on one 5-tuple for each seed. The network picks any segment next, duplicates a fifth
of the picked handshake segments, and carries one connection's other segments into the next. The old tracker fails at
seed 0, and so did my first version.

| Found | Change |
| --- | --- |
| An ACK or Fast Open data overtakes the SYN-ACK of a pending SYN | It passes, and counts as that SYN-ACK |
| A SYN-ACK for an abandoned SYN displaced the real client's ISN | The server's ISN never displaces the client's |
| A RST for a duplicate SYN, then the client's retransmission: the SYN-ACK was forgotten, and the connection ran with the transitory timeout | Tentative ISNs also without a SYN-ACK; window scales survive |
| Delayed ACKs completed an abandoned handshake and erased the newer SYN | An unanswered SYN stays pending |
| Duplicates of a simultaneous open reopened a transfer | A SYN-ACK with both numbers just behind the watermarks is ignored |

Wrong guess: letting a SYN from the outside replace a pending one from the inside on a closed row. It fixed one seed and
broke simultaneous opens.

The test runs seeds 0 to 499. Of seeds 0 to 199,999, 166 still failed. I guessed that all needed more stored ISNs, but
most had another cause:

| Found | Change |
| --- | --- |
| A duplicate handshake replaced the window scale of the connection in use with a smaller one | Scales survive a reopening, and ignored SYNs and SYN-ACKs raise them |
| The subscriber's ISN, or the SYN that it answered, was forgotten, so a transfer kept the transitory timeout | Its SYN-ACK is always believed, and its ACK if the acknowledgment fits |
| More than 64 KiB in flight kept a tentative ISN from being confirmed | A whole window, where a forger gains nothing by it |
| A delayed simultaneous open reopened a long transfer | Ignored if its sender's watermark is still that ISN |
| The RST for a SYN that a later one had replaced | It passes unrecorded once the tracked connection is abandoned |

Resynchronizing on every ACK of the subscriber made it worse, 216 failures: two delayed ACKs of the previous connection
then complete the handshake with its numbers.

What remains: 17 of those seeds fail, and 24 of seeds 200,000 to 399,999, which I did not tune on. Of the 24, 5 drop a
RST, 8 drop other segments and 11 lose the established timeout. Those that I read mix the segments of two or three
connections on the 5-tuple during a handshake.

A step of the model is 50 ms. At 10 ms, 2 of 20,000 seeds get `tcp_syn_rate`, after more than 31 changes of the handshake
in a second. A real sender waits at least 200 ms before it retransmits a SYN.

## Quota

Counting only completed handshakes is not enough for UDP, where a forged datagram and its automatic answer look like a
conversation. So every UDP connection from the outside stays unverified. Unverified rows count against further inbound
ones only, so a subscriber has at most twice its quota of rows. A smaller share for them would have limited servers that
work today. The rate limit has one bucket for each direction: reserving half of one bucket's burst fails at a rate of 1.

## Record budget

19 bits taken from the deadline hold two counts for the current 1,024 ms. Only a change that can repeat is charged; the
SYN-ACK, ACK, FINs and first RST that follow a charged SYN are free. Beyond the budget a SYN is dropped, since an
unrecorded one would break its connection, and a RST passes unrecorded, which only keeps the longer timeout.

A fixed limit on watermark steps would stall a fast flow: 10 Gbit/s with a 1 MiB window needs 2,400 a second. So every
16th step in a period doubles the window. That weakens the sequence check of a fast connection for good; the receiver's
own check is exact.

| One second of (`TcpRecords`) | Records before | Limit that the test holds |
| --- | --- | --- |
| 2,000 SYNs, or SYN-ACKs, with random ISNs | 2,000 | 63 |
| 10 Gbit/s each way, window scale 0 | 3,332 | 255, then 64 |
| 10 Gbit/s each way, window scale 7 | 588 | 255, then 64 |
| 1,000 rounds of a random cycle of segments | 4,000 for the first seed | 800; the worst of 200 cycles took 326 |
