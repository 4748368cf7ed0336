# A distant node deposed each new primary

**Found by:** An independent tester (a model), in the area core.

**How it showed:** With one node 78 ms away and the primary's TCP blocked, new connections stopped for up to 1.5 s, with up to five takeovers.

**Cause:** The winner could commit only through the distant node, whose commit timeout allowed for one round trip. It sees the first commit after two
or more.

**Fix:** A node gives each new epoch six of its shortest round trips before it judges the commits.

**Test:** `PeerLinkTest.AWinnerThatCommitsThroughADistantNodeKeepsItsRole`. In the tester's script, six faults took 547 to 560 ms, with one takeover
each.

**Cost:** A successor that is faulty too is replaced that much later.
