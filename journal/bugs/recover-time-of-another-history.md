# `recover --from` could print the time of another history

**Found by** an independent tester (a model), area operator, from reading.

**Symptom.** `complete_until` is the time of the asked node's last batch. It was printed whenever the elected log ended in the same epoch and no earlier, even if that log was of another history.

**Cause.** Epochs are comparable only within one history.

**Fix.** The recovery records which peers have another history, and the reply has no such time for them.

**Test.** `HistoryTest.ARecoveryReportsThePeersOfAnotherHistory` fails without that record. No test covers the reply itself.

**Cost.** None.
