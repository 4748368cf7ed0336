# A member's restart hides its large table from the placement (open)

- **Found by** an independent tester (a model), area: the fixes of the fleet. Script: `restart_hides_large_table`, which is not in the repository.
- **Symptom.** After a lowered `max_connections` and an agent's restart, the controller adds a shard to that machine, whose nodes then use 949 MiB of 900.
- **Cause,** from reading. The agent reports the file's capacity until its node votes.
- **Fix.** None was tried. The tester suggests: keep the last known capacity across a restart.
- **Test.** None.
