# The bench failed a run if a node had no lease when it read the counters

- **Found by** a model, area: the bench.
- **Symptom.** `cannot read the subscribers' counters` after a run without a violation.
- **Cause.** It read again after a mismatch, but not after a refusal.
- **Fix.** A refusal uses one of the same six attempts.
- **Tests.** `CounterReader.ARefusedRequestIsRepeated` and `ANodeThatRefusesEveryRequestFailsTheCheck`.
- **Cost.** A node that is down fails the check 3 s later.
