# A fleet's upgrade from 0.5.0 by drains strands its connection records

- **Found by** an independent tester (a model), area: fleet.
- **Symptom.** After each machine of a fleet of 0.5.0 was drained and restarted with the new release, `lookup --remote` found 0 of the 200 earlier connections (exit code 3), in 2 of 2 runs.
  They stay in `retired/`, with no alert. Restarts without a drain kept all 200, so the manual now gives that procedure.
- **Cause.** A machine gets the new release only after its member has left, so no member that has the old records can send them (`is_record_source`). This is what remains of [the earlier bug](drains-strand-connection-records.md).
- **Suggested fix** (untested). An agent that starts a member on a machine with `retired*/connections` of the same group links or moves those files into it. The backfill then spreads them.
- **Test.** `tests/known_bugs/fleet_upgrade_strands_connection_records`, an expected failure.
- **Open.**
