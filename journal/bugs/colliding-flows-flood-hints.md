# Two flows in one hint bucket used up a connection's records

- **Found by** the project's test `TcpRecords.TenGigabitsEachWayPassWithFewRecords`, in about 3% of its runs.
- **Symptom.** Segments were dropped as `tcp_out_of_window`. A regression of the fix for hints after a lowered timeout.
- **Cause.** Two flows with one bucket evicted each other, so each of their packets sent a hint. The hash key is random.
- **Fix.** A bucket keeps up to 14 flows for a millisecond, and evicts none.
- **Test.** `HintLimiter.TwoFlowsOfOneBucketEachGetOneHintAMillisecond`.
- **Cost.** 32 KiB for each worker.
