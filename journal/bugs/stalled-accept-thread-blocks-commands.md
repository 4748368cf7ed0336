# A primary whose `peer-accept` thread stalls gets no forwarded command

**Found by** an independent tester (a model), area: core. Rank 3. [It was fixed later](stalled-threads-block-a-return.md).

**Symptom.** `ftnat reload` on a replica exited with 1 in 3 of 3 runs, while the group was `protected`. In a run with cold standbys, so did `connections --end`, `subscriber` and `switchover`.
Traffic continues. Without the stall, the reload exits with 0.

**Cause, from reading.** Each forwarded command needs a new bulk connection. The primary hands over for a stalled `bulk` or `operator` thread, but not for the thread that accepts those connections.

**Test.** `tests/known_bugs/stalled_accept_thread_blocks_commands`.
