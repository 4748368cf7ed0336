# A crash lost the ACK that refuted a stray RST

- **Found by** a model, as the open case of [an earlier bug](k110-reset-at-stale-node.md).
- **Symptom.** A live, idle connection ended after `tcp_transitory`, because one machine had failed.
- **Cause.** The ACK passed a stale node, which crashed before its report. The survivors cannot tell that from a real RST.
- **Fix.** `LostReportDetector` notices a peer that restarts or is silent for half a lease, and `ResetDemoter` makes the RSTs of that period unconfirmed. Their rows keep the established timeout, and are reclaimed when room is short.
  It finds them by their rows' batch numbers, so the packet path records nothing, and a new primary can do it. It logs one update of the row, dated at the RST, whose input is the hint of a RST.
  With the present time instead of the RST's, a node that was only cut off would have had its later report ignored.
- **Test.** `LostChallengeAckTest`, which replaces the expected failure, and four tests after it. Three tests that crash the primary just after a real RST now expect an unconfirmed RST instead of an ended connection; undoing the RST still fails them.
- **Cost.** A thread. Two scans of the table for each failure, paced to half a second for 20M slots, and about two seconds' RSTs keep their rows. Not covered at format level 0: a table, address or quota that is over 75% full.

## The two cases that the first fix left

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| After the remote host's FIN | The demotion was an ACK and a RST as ordinary packets, and no RST after a FIN is unconfirmed | A rule of its own, behind the branch that a steady hint does not take. It needs no level, since 0.5.0 stores the logged row | `StaleRowTest.AHalfClosedConnectionSurvivesTheLossOfItsChallengeAck`, the former expected failure |
| Over 75% full | The sweeper reclaimed the row like any unconfirmed RST. That also hit a RST that was unconfirmed from the start | From level 1 the scan pins both kinds, by the row's spare bit | `ALostChallengeAckOfAConfirmedResetEndsNothingWhileRoomIsShort` and the next test. At level 0 the same steps are an expected failure |

Pinning every such RST would trade one bug for a worse one. By calculation, a node that fails every 10 s at the reference load would pin a fifth of all RSTs for two hours: 270M rows in a table of 20M.

| Limit | Result |
| --- | --- |
| Reclaim pinned rows only at 97% | Not built. It narrows the bug and does not fix it |
| A share of the table | Not built. It protects neither a small pool nor a subscriber's quota |
| Ask the subscriber with a keepalive | Not built. It needs a new kind of emitted packet, and a sleeping host does not answer |
| **The RSTs of the latest 256 ticks that have any** | Chosen. That is 32 s of RSTs beside the 135 to 270 s that confirmed ones hold by default, in the table, on each address and for each subscriber alike. It needs no count, since each row has its tick. [Removed later](pinned-connection-ends.md), since it ends a live connection |

## A stalled scan

By reading, a stalled `reset-scan` thread had two effects, and nothing reported it. In its step it holds the lock that the end of an epoch needs, so a switchover had to end by its timeout and an election.
Anywhere, it demoted nothing. It is now watched like `bulk`, so the primary hands over, and its successor repeats the scan (`LatentStallTest.APrimaryThatCannotRunCommandsHandsOver`).
The stalled node still cannot become a replica until that thread leaves the lock, as with a stalled `operator` thread. The cost is ten wake-ups a second.
