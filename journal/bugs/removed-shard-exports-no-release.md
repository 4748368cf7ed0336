# A removed shard's port blocks get no release event

- **Found by** an independent tester (a model), area: operator. Rank 3.
- **Symptom.** No `BLOCK_RELEASED` arrives for the blocks that were held at the removal, even once another shard has the address. `lookup --fleet` is right.
- **Cause.** The nodes stop with their state intact, and the agents export only logged events. From reading, a new bootstrap has the same gap.
- **No fix was tried.** The agents could derive the open holdings from their trails. But a machine that was down has outdated ones, none knows when the last node stopped emitting,
  and `audit = false` leaves no trail. A release with a wrong subscriber or time would be worse than none.
- **Test.** `tests/known_bugs/removed_shard_exports_no_release`, which is expected to fail.
- **Fixed later** by [logged releases](../address-release.md), whose tests replace that script.
