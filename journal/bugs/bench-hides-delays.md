# The bench hid delays, and caused some

- **Found by** a model, area: fullsize.
- **Symptom.** Waits of over 100 ms after a restart showed only in the percentiles. The p99.9 of 10 to 43 ms was the bench's own.
- **Cause.** A disturbance was reported only if it began within 50 ms of a fault or lost 16 packets. And `fork()` stalled the generator whenever the bench started a node.
- **Fix.** The report's `delays` has every interval with a wait over 1 ms, and child processes start by `vfork()`. Neither is a gain of the product, so comparisons with 756b5d5f use it with both commits applied.
- **Test.** `OutageAnalysisTest.ReportsEveryDelayOutsideTheOutage`, `Report.ListsTheDelaysWithTheLongestWaits`. The stall has no test.
- **Cost.** None. Where the normal latency exceeds 1 ms, a whole run is one interval.
