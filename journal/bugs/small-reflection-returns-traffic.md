# Behind a router that returns only small probes, the traffic returns to a faulty gateway (open)

**Found by** an independent tester (a model), area `links`. Rank 3.

**Symptom.** An owner that receives no large frames has the addresses again for half of the time. [The early MTU verdict](new-owner-finds-own-fault-late.md) moved the first return from about 4.5 s to 1.7 s.

**Cause.** The new owner does not know that full-size probes never returned before the fault, so it blames its own link.

**Fix.** None was tried.

**Test.** `small_reflection_returns_traffic` is expected to fail.
