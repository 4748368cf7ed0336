# K16: after a pause of all nodes, a replica discards new fragment reports

**Found by** the simulator, with seed 2053095.

**Symptom.** After a pause of 300 ms, up to 37 fragments were lost in each round.

**Cause.** The group clock does not count an outage, but a replica's estimate of it does until its next read barrier. New reports thus seemed 300 ms old.

**Fix.** A report is discarded only if it still seems late after a barrier that began after its arrival.

**Test.** `FragmentExchangeTest.AReportIsNotLateByAGroupTimeFromBeforeAnOutage` fails without the fix. The script that showed the bug lost nothing in 20 rounds.

**Cost.** The reports behind a late one wait for that barrier too.
