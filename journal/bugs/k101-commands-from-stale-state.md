# K101: commands answer from stale state

**Found by** two independent testers (models), areas `operator` and `record`.

**Symptom.** A cut-off primary answered every command from its old rows, with exit code 0. During a promotion, `connections` and `--end` found nothing.

**Cause.** A node that wrote its rows skipped the lease check. Before its first batch it also had no group clock, so every row looked expired.

**Fix.** Every read of committed rows needs a lease, in every role. A command also first waits for a read barrier that began after it. With the lease alone, `--end` on a node that was cut off
less than 500 ms ago would miss the successor's new connections, and exit with 0. `counters` on a replica that reaches its primary still answers as far as it has replayed, as the manual says.

**Test.** `StaleCommands.APrimaryWithoutAQuorumShowsAndEndsNothing`.

**Cost.** A command takes up to one heartbeat interval and a round trip longer.
