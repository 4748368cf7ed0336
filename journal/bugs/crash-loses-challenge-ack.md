# A crash lost the ACK that refuted a stray RST

- **Found by** a model, as the open case of [an earlier bug](k110-reset-at-stale-node.md).
- **Symptom.** A live, idle connection ended after `tcp_transitory`, because one machine had failed.
- **Cause.** The ACK passed a stale node, which crashed before its report. The survivors cannot tell that from a real RST.
- **Fix.** `LostReportDetector` notices a peer that restarts or is silent for half a lease, and `ResetDemoter` makes the RSTs of that period unconfirmed. Their rows keep the established timeout, and are reclaimed when room is short.
  It finds them by their rows' batch numbers, so the packet path records nothing, and a new primary can do it. It logs an ACK and an unconfirmed RST as ordinary packets, dated at the RST.
  A new kind of input would have needed a new rule in both transaction paths. With the present time instead of the RST's, a node that was only cut off would have had its later report ignored.
- **Test.** `LostChallengeAckTest`, which replaces the expected failure, and four tests after it. Three tests that crash the primary just after a real RST now expect an unconfirmed RST instead of an ended connection; undoing the RST still fails them.
- **Cost.** A thread. Two scans of the table for each failure, paced to half a second for 20M slots, and about two seconds' RSTs keep their rows. Not covered: a RST after the remote host's FIN, and a table, address or quota that is over 75% full.
