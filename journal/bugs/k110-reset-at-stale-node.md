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

**Later finds,** by an independent tester (a model), area `fixes of packets`:

| Symptom | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| With cold standbys, 20 of 20 challenge ACKs at a deposed primary undid nothing | Verifying needs a lease, which a cold node never gets again | A node without a lease sends all of its segments, in acknowledged chunks | `AChallengeAckAtADeposedPrimaryUndoesTheResetWithColdStandbys` |
| A regression: 1 to 4 of 100 RSTs were undone by the ACK that they answered | The bound on the group clock was looser than the time between the two | The primary also uses the time at which it emitted the RST. A RST with exactly the number that the segment announced gets 50 ms more, since a challenge ACK never has that number | `AResetThatAnswersASegmentStandsDespiteTheClockError` |
| 10 to 25 of 100 after that, on a busy host | An ignored report was repeated for 3 s, and the next primary did not know the RST's time | The answer to later counts acknowledges a report | `ATakeoverDoesNotLetAnEarlierSegmentUndoTheReset` |
| From reading: a RST in the same slot 36 to 71 minutes earlier suppressed a report | 32 bits of microseconds | 48 bits | `ResetTimeTable.AnOldResetNeverSeemsToBeLater` |

The tester's script for that regression then showed 0 of 500 with `lease_ms = 200`, and 3 of 300 with the default timeout on an overloaded host. A record checker then showed a segment from 667 ms before a RST undoing it, reported after a cut and a takeover.
A new primary now takes the RST's time from the row's deadline (`ANewPrimaryTakesTheTimeOfAResetFromItsRow`). That has only milliseconds, and no sequence number, so a closer segment still undoes the RST.
`ATakeoverBeforeTheReportLetsAnEarlierSegmentUndoTheReset` is the expected failure.

**[Fixed later](crash-loses-challenge-ack.md): the node crashes before it reaches a primary.** Compare two runs in which a node with a lease falls silent, a RST is emitted, and that node then crashes. In one it has passed a challenge ACK, and
in the other the RST was real. The survivors see the same in both, yet must give one connection the established timeout and the other the transitory one. So a fix must break another promise:

| Change | What it breaks, at every crash of any node |
| --- | --- |
| RSTs wait for the silent node's lease | They wait 500 ms instead of one election, and fill the hold queues, which refuses new connections |
| The survivors undo the RSTs of those 500 ms | Every connection that was really reset then keeps its port for two hours |
| ACKs wait for a barrier | No TCP segment is steady, even without a fault |

**Tests.** `StaleRowTest.AChallengeAckAtAStaleReplicaUndoesTheReset`, `AnInboundSegmentAtAStaleReplicaUndoesTheResetAfterATakeover` and `ASegmentAtAStaleReplicaUndoesTheSubscribersReset` fail without the fix.
`ASegmentBeforeTheResetDoesNotUndoIt` guards the other side. `ACrashOfTheStaleReplicaLosesTheChallengeAck` is the expected failure for the open case. The TCP model has lost its exception.

**Cost.** A 32-byte store for each steady packet, and on a replica a second read of each TCP packet's row. A segment that passed another node shortly before a real RST, within
the error of that node's estimate of the group clock, leaves the established timeout, as one that crosses the RST in the network always did.
