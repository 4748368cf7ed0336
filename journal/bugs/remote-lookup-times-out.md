# One `lookup --remote` could not search the default retention

- **Found by** the project's design review, as K28.
- **Symptom.** A day takes about 1 s, and the command gave up after 120 s, so 180 days needed two commands.
- **Cause.** The command and its wait for the peers had the fixed timeout of every request.
- **Fix.** Both add 10 s for each day of the period. A search still ends with its client, at a stop, and when its disk makes no progress.
- **Not changed.** Its speed. An index of whole files would be a new stored format.
- **Test.** `ConnectionRecords.TheTimeoutOfASearchGrowsWithItsPeriod`.
