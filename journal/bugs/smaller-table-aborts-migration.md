# A smaller table aborted the migration of a crashed 0.2.0 node

**Found by** an independent tester (a model), area operator tools. Rank 2. 0.3.0 has it too.

**Symptom.** With a lower `max_connections`, all three nodes died of SIGABRT at every start. The files stayed intact.

**Cause and fix.** As for [the dropped audit records](smaller-table-drops-audit-records.md): the migration read the policy of a state that was still empty.

**Test.** `SmallerTable.ALogOfVersion2Migrates` crashes without the fix. The tester's script passes.

**Cost.** None.
