# A log that reached no replica stopped steady packets too

**Found by:** An independent tester (a model), in the area restart.

**How it showed:** With an MTU limit on all peer links, under 10% of the steady packets passed.

**Cause:** The replicas deposed the primary for its commit lag. No successor could commit its first batch, so none granted a read lease.

**Fix:** A serving primary is deposed for its lag only once a [probe](k67-link-between-replicas.md) from the other replica has arrived
since. A replica that suspects the primary probes with each heartbeat.

That alone failed all three runs of the script on a busy machine, since any false alarm still gave a primary that could not commit. So the winner of an
election now renews its lease once it has replayed its log and sealed its first batch. Its log has every committed batch, and rows beyond its commit
index are unreleased, as on any primary. The winner of a recovery still needs a commit, since its state may yet be abandoned.

A first version of that gave the winner's barriers its own group clock, and broke P1 in 7 of about 4,000 new seeds. The old primary could be elected again with its
uncommitted batches, whose clock was ahead, and the other node then passed a packet that needed a refresh. Such barriers now extrapolate the last committed epoch's clock.

**Test:** `PeerLinkTest.LeasesContinueWhileNoLinkCarriesTheLog` and `PeerLinkTest.APrimaryThatIsElectedWhileNoLinkCarriesTheLogHasALease`. In the script,
14,985 of 14,985 steady packets pass, through the elections up to epoch 12. The mutant `emit_before_epoch_commit` is now `emit_before_promotion`, with the same patch.

**Cost:** Such an election can start up to one heartbeat interval and half a round trip later.
