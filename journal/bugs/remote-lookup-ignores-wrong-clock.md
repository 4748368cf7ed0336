# A wrong clock made `lookup --remote` certain that nobody had connected

- **Found by** an independent tester (a model), area: audit. Script: `open-audit/remote_lookup_ignores_wrong_clock`.
- **Symptom.** With two nodes whose clocks were 400 s apart, 20 of 20 lookups exited with 1. With one a year behind, every node deleted the records as expired.
- **Cause.** The blocks had neither the batches' clock error nor their group time.
- **Fix.** They have both, and the size of a clock step. See [the decision](../certainty-of-connection-records.md).
- **Test.** `ConnectionRecords.NoDamagedMissingOrSkewedFileGivesACertainWrongAnswer`, `AStepOfTheOnlyClockLeavesBothSidesUncertain` and `AWrongClockExpiresNoFile`.
- **Cost.** A search also reads the block headers of 10 minutes on each side, and the first header of each file within 24 hours. Records outlast their retention by the time for which the group was stopped.
