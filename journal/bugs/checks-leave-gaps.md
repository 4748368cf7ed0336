# The checks of 0.5.0 left gaps, and the bench understates outages (open in part)

- **Found by** a model, in the [review of the replaced checks](../replaced-checks-0.5.0.md), area: tests (K52 and K53).
- **Test.** None is marked as expected to fail.

| Gap | State |
| --- | --- |
| No automatic recovery in `tests/promise` | Open: its settings still turn that off |
| The fault suites and the fleets use tmpfs | [Open](../loosened-checks.md#what-is-still-loose) |
| No test of a crash on a full disk with `audit = false`, of unknown ports with the default pairing, of the link thread's CPU time, of the cost of executed replay, or of UDP's default quota in the bench | Unknown: no page records a change |
| On a noisy host the bench raises `slow_threshold_us`, and so understates outages | It still does, and its verdict says so. The report now [lists every delay over 1 ms](bench-hides-delays.md) |
