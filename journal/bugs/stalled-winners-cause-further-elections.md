# K36: slow winners cause further elections

- **Found by** the project's full check: `test_control_a_slow_promotion_exceeds_the_bounds_on_the_delay` failed in 8 of 8 runs.
- **Symptom.** If each election's winner slept for 250 ms, several elections followed, a switchover was undone, and the outage took over 550 ms.
- **Cause.** A replay thread that gets no CPU time counts as stalled, and the replicas replace its winner after about 35 ms. That is right for one stalled node. If every winner stalls, each
  election only starts another promotion, until the doubling grace period exceeds the stall. The simulator showed the same: 6 winners, and 570 to 588 ms.
- **Fix.** The successor of a winner that was replaced before its first batch is not replaced for that reason. It steps down by itself after 500 ms. That gives 2 winners, and 284 to 302 ms.
- **Test.** `StalledWinnersTest`, with the mutant `replace_every_stalled_winner`.
- **A changed test.** A switchover to a target that then stalls is still undone, since a stalled thread may cost only 50 ms. So the control `delay_promotion`, which stands for a slow winner and not a stalled one,
  now computes for its 250 ms instead of sleeping. Its bounds are the same.
- **Cost.** If two winners in a row stall for good, the third is elected after 500 ms instead of about 70.
