# A scan took all barrier waits

- **Found by** a model, area: limits.
- **Symptom.** Beside one host's scan, a stale replica dropped 10 of 8,984 answers.
- **Cause.** The barrier waits end at half of the hold queue, and shedding began at 5/8.
- **Fix.** From 7/8 of those waits, heavy sources lose their inbound packets without a connection. See [the design](../shedder-asks-the-packet-path.md).
- **Test.** `LoadShedding.AScanLeavesBarrierWaitsForTheOthers`.
- **Cost.** A heavy source has an eighth fewer of them.
