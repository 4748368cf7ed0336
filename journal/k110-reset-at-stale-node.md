# K110: a challenge ACK at a stale node does not undo a RST

**Found by** two independent testers (models), areas `packets` and `record`.

**Symptom.** A stray in-window RST passed the primary, and the subscriber's challenge ACK passed a replica that was 10 ms late. 48 of 100 established
connections then ended after `tcp_transitory`.

**Cause.** The ACK is steady on the row from before the RST, so the primary never saw it. The design accepted that, and the TCP model waited out the staleness before its keepalives.

**Options.**

| Option | Result |
| --- | --- |
| An inbound RST keeps the established timeout | Every reset connection holds its port for two hours |
| A RST waits until every node with a lease has applied it | Exact. But a crashed node's lease lasts 500 ms, and 19% of the reference load's TCP connections end with a RST. Every crash would delay them all that long. Not built |
| Chosen: a node checks afterward what it passed | Below |

**Fix.** `SegmentVerifier` records each steady TCP segment. After the next read barrier, the rows have every RST that was emitted before the segment arrived. If the
connection is then reset, the node reports the segment, and the primary runs it. Two tables of RST times discard a segment that is known to precede the RST. If the order is unknown, the RST is undone.
A primary whose barrier shows that it was not deposed discards its records unread.

The same covers the subscriber's own RST. The other changes that lower a timeout have no such race: the second FIN is undone only by segments that are not steady on the earlier
row either, and a reopening already allows for a missed last ACK.

**Still open.** The node that passed the segment must survive, and reach a primary before the lowered timeout ends. If it crashes first, the RST stands. Only the second option closes that.

**Tests.** `StaleRowTest.AChallengeAckAtAStaleReplicaUndoesTheReset`, `AnInboundSegmentAtAStaleReplicaUndoesTheResetAfterATakeover` and `ASegmentAtAStaleReplicaUndoesTheSubscribersReset` fail without the fix.
`ASegmentBeforeTheResetDoesNotUndoIt` guards the other side. `ACrashOfTheStaleReplicaLosesTheChallengeAck` is the expected failure for the open case. The TCP model has lost its exception.

**Cost.** A 32-byte store for each steady packet, and on a replica a second read of each TCP packet's row. A segment that passed another node shortly before a real RST, within
the error of that node's estimate of the group clock, leaves the established timeout, as one that crosses the RST in the network always did.
