# A fleet's upgrade from 0.5.0 by drains strands its connection records

- **Found by** an independent tester (a model), area: fleet.
- **Symptom.** After each machine of a fleet of 0.5.0 was drained and restarted with the new release, `lookup --remote` found 0 of the 200 earlier connections (exit code 3), in 2 of 2 runs.
  They stay in `retired/`, with no alert. Restarts without a drain kept all 200, so the manual now gives that procedure.
- **Cause.** A machine gets the new release only after its member has left, so no member that has the old records can send them (`is_record_source`). This is what remains of [the earlier bug](drains-strand-connection-records.md).
- **Fix.** A fleet's member takes over the files of `retired*/connections` before its first listing, and its peers copy from each replaced member. After `finalize`, the controller moves one member to each machine that still has such files.
  [The design](../retired-connection-records.md) has the options.
- **Test.** `ConnectionRecordCopy.ANewMemberTakesOverTheRetiredFilesThatAddBatches`, `ConnectionRecordCopy.TheRecordsOfAReplacedPeerAreCopiedToo`, `FleetAgentTest.AMemberMovesOnceToAMachineWithStrandedConnectionRecords`,
  and `tests/known_bugs/fleet_upgrade_strands_connection_records`, now a regression test. With its new option `--spares`, no drain returns a member to a machine that has the records.
- **Cost.** One further move for each such machine and shard, usually up to three for a shard. Lookups of the earlier records are uncertain until the first has ended.
- **Remains.** If none of those machines can take a member, because each is removed, drained or full, only `lookup --directory` reads the files.
