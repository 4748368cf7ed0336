# A gateway that gets the addresses just after its own fault keeps them for seconds (open)

**Found by** an independent tester (a model), area `links`. Rank 3.

**Symptom.** The standby stops receiving large frames, and the owner pauses for 40 ms before the verdict. All full-size inbound packets are lost for 3.1 to 3.6 s.
Once in ten runs on a contended host, the owner handed over with no deliberate pause. That cause is unknown.

**Cause.** The new owner's reflected probes are [not calibrated](policed-reflection.md), so their losses count only at the lowest rate.

**Fix.** None was tried. The previous owner could pass on its calibrated rate.

**Test.** `new_owner_finds_own_fault_late` is expected to fail.
