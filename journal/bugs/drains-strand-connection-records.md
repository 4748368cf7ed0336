# A fleet's drains strand connection records

- **Found by** a model, area: operator (`tests/known_bugs/drains_strand_connection_records`).
- **Symptom.** After each machine of a shard was drained in turn, `lookup --remote` and a returning collector got 0 of 200 connections. Three `retired/` directories had all of them.
- **Cause.** Nodes never copied `connections/`, a move did not wait for due records, and nothing reads `retired*/connections`.
- **Fix.** A fleet's member copies the batches that it lacks from both peers after each start (`ConnectionBackfill`), and the controller moves no member from which a peer has yet to copy. Lookups, the export and retention
  then need nothing new. Nothing new is stored, and 0.5.0 closes the unknown channel, so it is in force at level 0.
- **Options not built.** Searching `retired/` needs a channel to every agent of the fleet, and leaves one copy on a machine that may be removed next. A continuous backfill would bring back the files that an operator archives node by node.
  A group's nodes do not copy, since the manual's replacement has a step for it, and a returning node's disk is busy enough.
- **Test.** `ConnectionRecordCopy.*`, `FleetPlanner.MovesAMemberOnlyOnceItsPeersHaveItsConnectionRecords`, and the script, now a regression test.
- **Cost.** A replacement copies up to `max_connection_records_mb`, in synced chunks of 2 MiB with a pause as long as each took, and the shard's next drain waits for that. It was not measured at that size.
- **Remains.** A member of 0.5.0 sends nothing, so an upgrade from it by drains stranded its records until [a later fix](fleet-upgrade-strands-connection-records.md). `retired/` keeps its copy until the operator deletes it, as it does the audit trail.
