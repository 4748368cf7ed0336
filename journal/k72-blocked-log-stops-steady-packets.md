# A log that reached no replica stopped steady packets too

**Found by:** An independent tester (a model), in the area restart.

**How it showed:** With an MTU limit on all peer links, under 10% of the steady packets passed.

**Cause:** The replicas deposed the primary for its commit lag. No successor could commit its first batch, so none granted a read lease.

**Fix:** A serving primary is deposed for its lag only once a [probe](k67-link-between-replicas.md) from the other replica has arrived
since. A replica that suspects the primary probes with each heartbeat.

**Test:** `PeerLinkTest.LeasesContinueWhileNoLinkCarriesTheLog`.

**Open:** Any other election during the fault still gives a primary that cannot commit. On a busy machine, the script that first showed it
failed all three runs of this fix, 0.5 to 3 s into the fault. False alarms are the likely cause, but that is not confirmed.

**Cost:** Such an election can start up to one heartbeat interval and half a round trip later.
