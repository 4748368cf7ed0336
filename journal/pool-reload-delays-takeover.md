# A takeover waits while replay commits the memory of added addresses

**Found by** an independent tester (a model), area: core. Rank 2. **Open; no fix was tried.**

**Symptom.** A reload adds a /16, whose blocks take 2.4 GB. Both hot replicas stop replaying for seconds and lose their leases, but the status stays `protected` for the first 500 ms.
A crash of the primary then stopped new connections for 1.6 to 3.6 s and all packets for 1.2 to 3.2 s, in 7 of 7 runs. A crash 10 s after the reload cost 106 and 160 ms.
The host withheld about half of the CPU time in all of these runs, so a quiet one may need a larger pool to exceed 1 s. In one run each, a /18 cost 272 ms, and cold standbys 327 ms.
SIGTERM instead of the crash stopped all packets for 3.0 s, and lost 6,933, in 1 of 19 runs.

**Cause, from reading.** `LogApplier::compile_policy` calls `PortPool::prefault` on the replay thread. `prefault_added_addresses` in `src/node/run_node.cpp` exists so that replay need not.

**Test.** `tests/known_bugs/pool_reload_delays_takeover`, which needs 8 GB.
