# A connection that waits for the disks escapes a reloaded deny rule

**Found by** an independent tester (a model), area core. Rank 2. **Open.**

**Symptom.** After two disks had hung, 84 dropped SYNs passed a reloaded deny rule when retransmitted.

**Cause.** Their rows count as existing connections.

**Tried.** b243401 judged such rows again. It was undone as the suspected cause of a failure of the burst property test under ASan.

**Test.** `tests/known_bugs/waiting_row_escapes_deny_rule`.
