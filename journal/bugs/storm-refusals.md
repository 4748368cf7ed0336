# K32: a storm below the capacity got refusals (partly fixed)

- **Found by** a model, in the project's own runs of `workloads/connection-storm.toml`.
- **Symptom.** Up to millions of first packets were dropped as `overload`, and a crash's outage then lasted over 1 s, since the bench counts refusals toward it. That is `crash_in_storm_is_slow`.
- **Cause.** Replay moved its threads to the primary's CPUs at a lag of under a millisecond, and asked for refusals from 6 ms. A worker took the burst after another thread's stall for an overload, and so did a new
  primary's request server. [The measurements](../storm-refusals.md) have the details.
- **Fix.** Replay stays on its own CPUs, and its overload begins at 50 ms of work. A worker refuses only what it cannot defer. A new primary expects a burst.
- **Tests.** `ReplayBackpressureTest.*`, `ThreadPool.OnlyBorrowedThreadsRunOnTheBorrowedCpus`, `OverloadControl.HalfOfTheSpeedForAHundredMillisecondsRefusesNothing`,
  `WorkerTest.TheRequestsThatAnElectionRepeatsAreNoOverloadUnlessTheyGoOn`.
- **Cost.** A takeover can have 50 to 80 ms of replay before it, if it strikes at the onset of an overload of replay. At the onset of a worker's overload, new connections wait for up to 100 ms before any is refused.
- **Open.** Three of ten new seeds still had refusals, each with a generator that was 26 to 35 ms late.
