# A stop at the start of two fetches left one clean disk

**Found by** an independent tester (a model), area core. Rank 2. 0.3.0 has it too.

**Symptom.** SIGTERM to all three nodes during a start: all exited with 0, but only the primary saved a clean stop, and the next start needed `ftnat recover`. 8 of 56 trials, with a round trip of 20 ms.

**Cause.** Both replicas were one batch behind, and had to fetch. A stop waits for such a fetch, but each node judged that by its peers' heartbeats, which show a discarded state a round trip late.

**Fix.** No node discards a state unless the fetch will be waited for:

- A stopping voter with a usable state starts no fetch. It saves that state, which has every batch that it acknowledged.
- The primary does not count a peer as a voter once it has told it to fetch.
- Once the primary has stopped waiting, it tells no peer to fetch.

**Test.** `InterruptedStartTest.NeedsNoRecovery` sweeps the times of the signals. 5 of its 48 cases fail without the first rule, and 5 others without the second. None needs the third, which is from reading.
A finer sweep failed 62 of 600 cases before, and none now. The tester's script needs no recovery in 24 trials.

**Cost.** That replica fetches at its next start instead.
