# The pool's metric omitted withheld blocks

- **Found by** a model, area: the fixes of the pool.
- **Symptom.** With `port_block_size = 16`, 516 of 1,000 SYNs were refused after a recovery while no block counted as unavailable. The quarantine of ports had caused that.
- **Cause.** Spare blocks counted only while they were pinned, which ends after 1.75 s at level 1.
- **Fix.** Spare blocks of up to 16 ports count for the whole quarantine. The refusals remain, and the manual's limits name them. Withheld ports of larger or free blocks are still in no metric.
- **Test.** `OperationsReloadCheck.SmallSpareBlocksStayUnavailableThroughoutARecoverysQuarantine`. It replaces the half of `ThePoolMetricCountsBlocksThatNoSubscriberCanTake` that had to read the metric within those 1.75 s.
- **Cost.** None.
