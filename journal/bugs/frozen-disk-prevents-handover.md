# A primary with a frozen disk did not hand over at SIGTERM

- **Found by** an independent tester (a model), area: core.
- **Symptom.** 10 s later it was still the primary.
- **Cause.** It removed its admin socket's file before the handover.
- **Fix.** It does so afterwards.
- **Test.** `AdminServerTest.StopsServingWithoutAWriteToTheDisk`. Only the tester's script covers the order.
- **Cost.** None.
