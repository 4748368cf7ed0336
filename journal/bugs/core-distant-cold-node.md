# A cold group with a distant node did not start

**Found by:** An independent tester (a model), in the area core.

**How it showed:** With cold standbys and one node 60 ms away, that node "does not answer within 50 ms".

**Cause:** The fix of [k73](k73-distant-node.md) used the measured round trip only with an adaptive election timeout, and a cold group's default is
fixed.

**Fix:** It is used with any timeout.

**Test:** `PeerLinkTest.AColdGroupWithOneDistantNodeStarts`.

**Cost:** None.
