# `lookup` preferred a trail that named nobody

- **Found by** an independent tester (a model), as a lead from reading. Only the test below has shown it.
- **Symptom.** With two trails of a shard on one host, it exited with 3 and omitted the holders that one of them named.
- **Cause.** Of uncertain answers it took the one with the fewest warnings, even from a trail of another time.
- **Fix.** It prefers one that names a holder, unless that trail ends before the query's time.
- **Test.** `LookupCommand.ATrailOfAnotherTimeHidesNoUncertainHolder`.
- **Cost.** None.
