# The time of an audit record

## Problem

Records had the primary's wall time, and each node guessed whether a jump at a takeover was downtime or a clock step. Both
guesses failed on real nodes (`OperationsAudit.WrongClockOfARestartedPrimaryIsOutvoted`, `OutageAndCleanStopAreNoClockSteps`):

- A node that had restarted compared the batch with its own clock. If it was the primary, its clock confirmed itself.
- A node that had stayed up compared it with the time since its previous batch. But an epoch's last batches are delivered
  only when the next epoch's first one commits, so that time was about zero, and a 2 s outage was a step on every node.

A clock that was wrong from the bootstrap on, or that drifted, left no trace at all.

## Options

| Option | Assessment |
| --- | --- |
| Repair the two guesses | Not built. After a stop of the whole group, one clock cannot tell an hour of downtime from an hour of error |
| Each node stores its own clock beside the primary's | Not built. It sees a batch after an unknown delay, and a copied or replayed batch has no witness. A lookup would need all three trails |
| The primary stamps the median of the three clocks, with an error bound | Chosen. One wrong clock gives a right answer instead of an uncertain one, and the evidence travels in the log |

The bound takes one byte of the batch header and of the span that older files have as zero, which means "unmeasured". Those
keep the old rules, false steps included: nothing in them tells a false step from a real one.

The samples are datagrams of their own, answered at once. A field in the heartbeat would have given intervals as wide as the
heartbeat interval, which grows with the lease. A node passes no heartbeat to the group protocol before its first sample, or a
primary could stamp a batch with no bound at all.

The stamp is the median of the intervals' lower ends, not of their middles. A block must be on record before its first
packet, while its release follows a quarantine, so early is harmless and late is not.

A dead peer's last sample keeps voting, and widens by the 1% drift of the failure model. So the tie between two live clocks is
broken for a few seconds, and later becomes a bound. The bound is not narrowed afterwards by the group clock when the third
node returns; only by the order of the log.

Bounds of up to 100 ms count as none. With a smaller limit, a pause of a few seconds or a slow link would make the first
packets of a block uncertain. The limit was reasoned, not measured.

## What the property test found

`AuditClock.CertainAnswerIsRightWhateverOneClockDoes` judges lookups against the true holder at the true time.

- An hour of outage within one epoch was a step of 32 s, because the simulated monotonic clocks drift. Between measured spans,
  drift now explains a difference of 1%.
- Seed 4329: after a gap, a segment began at its recorded time while its holdings ended at their bounded time. The reversed
  range matched a time after the release.
- Seed 48075 was the test's own error: it knew no holder at the very millisecond of the last batch before a recovery.

After that, 60,000 seeds gave 4.7 million certain answers among 6 million lookups, and no wrong one. The rest were outside
the trail, in a gap, before a recovery or near a dispute between two clocks. With right clocks, 5,000 seeds gave no uncertain
answer in service. Stamping the primary's own clock fails at seed 3, and dropping the bound at seed 2.

## Reading `--at`

The date library validates and converts dates. Two of its answers were wrong, as the tests showed: with
libstdc++ 12 it ignores `%p`, so 5 PM was 5 AM, and it takes day 366 of a common year for a valid date. Zone names are refused
rather than looked up: the answer would depend on the host's tz database, and an hour repeats each autumn.
