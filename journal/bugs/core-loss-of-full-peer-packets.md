# A peer link that lost only full packets was often `protected`

**Found by:** An independent tester (a model), in the area core.

**How it showed:** The replicas' link lost 20% of the packets over 1,000 bytes. The group was `protected` in up to 61 of 100 samples, and a crash then
stopped new connections for up to 5 s.

**Cause:** Only lost heartbeats counted ([k18](k18-lossy-link-is-protected.md)), and TCP repaired a lost probe in time.

**Fix:** Every 100 ms a node reads the retransmissions of its two log connections, less those that the peer reported as duplicates. Four of the last
16 samples above 5% make the group `degraded`.

**Test:** `PeerLinkTest.ALinkThatLosesOnlyFullPacketsIsNoProtection`. In the tester's script 0 of 100 samples are `protected`.

**Cost:** 20 system calls a second on the link thread. An idle group sends only ten full packets a second, so it may take longer to notice.
