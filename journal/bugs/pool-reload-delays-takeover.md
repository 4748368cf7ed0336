# A takeover waits while replay commits the memory of added addresses

**Found by** an independent tester (a model), area: core. Rank 2.

**Symptom.** A reload adds a /16, whose blocks take 2.4 GB. Both hot replicas stop replaying for seconds and lose their leases, but the status stays `protected` for the first 500 ms.
A crash of the primary then stopped new connections for 1.6 to 3.0 s and all packets for 1.2 to 2.6 s, in 5 of 5 runs. A crash 10 s after the reload cost 106 and 160 ms.
The host withheld about half of the CPU time in all of these runs, so a quiet one may need a larger pool to exceed 1 s. In one run each, a /18 cost 272 ms, and cold standbys 327 ms.

**Cause.** Since 28ee1d6, `LogApplier::compile_policy` called `PortPool::prefault` on the replay thread. `prefault_added_addresses` in `src/node/run_node.cpp` exists so that replay need not.

**Fix.** Replay no longer commits that memory. A load from disk and a fetch still do.

**Tests.** `AddedAddresses.ReplayDoesNotCommitTheirMemory` fails without the fix. `tests/known_bugs/pool_reload_delays_takeover` needs 8 GB. On two CPUs of a contended host,
it stopped new connections for 4,481 ms before the fix, and for 358 and 441 ms after it. Another run before the fix never reached its crash, since the primary changed during the reload.

**Cost.** Until the supervising thread has committed the memory, a replica or a new primary takes a page fault at its first use of each page; not measured.
