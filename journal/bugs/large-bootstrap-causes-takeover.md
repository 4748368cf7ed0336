# A bootstrap with the largest rule set caused a takeover

**Found** in CI, with [the largest reload under sanitizers](k47-largest-reload-under-sanitizers.md). No packet was affected.

**Symptom.** With 32,768 rules of 128 ports and `lease_ms = 50`, a new group started two epochs, and its first primary had to fetch the state.

**Cause.** The first batch has the rules inline. The primary's link thread copies and encrypts it in one step, which took 100 ms, and sends no heartbeat meanwhile.

**Fix.** A replica whose log has no more than that batch waits 500 ms before it votes, as a fetching one does. Splitting the batch would have needed a new log format.

**Test.** `RestartTest.ASlowFirstBatchCausesNoTakeover` starts two epochs without the fix. With real processes, 4 of 4 bootstraps had one.

**Cost.** If the primary crashes before the group's second batch, the takeover is 500 ms later. No connection exists then.
