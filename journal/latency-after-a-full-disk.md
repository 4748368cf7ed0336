# Latency stays raised after the primary's disk fills

**Open.** `.ci/run` found it at 756e27b.

**How it showed.** With `wait_for_disk`, the bench failed its `resumption` check after a `full_disk` fault of the primary. No packet was lost or refused, and the longest latency was 14 ms.
But latency was still above the threshold, 2.8 ms, at the end of the measured period.

**Cause.** Not traced. A repeat beside the test file's other runs, on 14 CPUs, measured 1,878 ms of raised latency, all of it during waits for CPUs. Running it alone is no fix:
one of eight such runs measured 1,998 ms with only 10 ms of waits, and seven measured 0. The host disk's sync times are a candidate; a regression is not excluded.

**Test.** `test_wait_for_disk_loses_nothing_while_the_primarys_disk_is_full` is an expected failure if `resumption` is the only failed check and no packet was lost. Its other checks stand.
Nobody but its author has checked that change.
