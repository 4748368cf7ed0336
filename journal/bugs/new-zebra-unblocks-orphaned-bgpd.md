# A new zebra unblocks a bgpd that had none when the node started (open)

- **Found by** an independent tester (a model), area: the fixes of networks. Script: `new_zebra_unblocks_orphaned_bgpd`.
- **Symptom.** bgpd announces the dead process's routes, and a third of the flows stop for 2.4 to 4.0 s.
- **Cause,** from reading. `OrphanedBgpdDetector` records a bgpd only when its zebra ends, which a new process has not seen.
- **Fix.** None was tried. The tester suggests: keep the blocking rules for 10 s after the new zebra's start.
- **Test.** `tests/known_bugs/new_zebra_unblocks_orphaned_bgpd`, an expected failure. It lost 1,726 of 13,536 datagrams, and its control none.
