# A large NAT64 table freed its hosts late

- **Found by** a model, area: limits. Script: `open-limits/large_nat64_table_frees_hosts_late`.
- **Symptom.** With `max_subscribers = 2300000`, a host counted toward its subscriber's quota for up to 18 s after its last row, instead of 2 s.
- **Cause.** A step visited at most 1,024 slots, free ones included.
- **Fix.** One visit skips up to 64 free slots, and a step has up to 4,096 visits.
- **Test.** `BackgroundPass.FreesAHostOfALargeTableWithinTwoSeconds`. `BackgroundPass.ExpectedFailureManyUsedSlotsDelayTheReleaseOfAHost` shows the rest to scale, with 1/250 of the slots and steps of 500 ms.
- **Cost.** A step of a full table reads four times as many slots. With steps of 2 ms, over 4M used slots still take longer than 2 s.
