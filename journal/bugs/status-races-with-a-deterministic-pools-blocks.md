# The status read a deterministic pool's block flags without their lock

- **Found by** ThreadSanitizer, in `OperationsReports.TheMetricsOfADeterministicPoolCountOnlyItsOverflow`. No release had it.
- **Cause.** `describe_pool` called `is_allocated`, which needs the lock of the block's owner.
- **Fix.** It reads the block's row and `is_spare`, which take none.
