# Connection records stay in, or return to, a machine's `retired*/` (open)

Both cases remain of [the records that a fleet's upgrade by drains stranded](fleet-upgrade-strands-connection-records.md). No file is lost, but only `lookup --directory` on that machine reads them.

## The member is replaced before its peers have copied

- **Found by** an independent tester (a model), area: the fixes of the fleet. Script: `crash_after_adoption_strands_records`, which is not in the repository.
- **Symptom.** After `finalize`, two machines got a member for their retired records. Each lost power for 15 s while its peers copied. The members ended with 0 of 20 files, and no further move came.
- **Cause.** `StrandedRecordFinder::find_shards` writes `records-adopted` once the member votes, and a failed member is replaced without waiting for any copy.
- **Fix.** None was tried. The marker should wait for both peers' `lacks_records_of`, which only the controller reads. Removing it whenever a failed member is retired would move a member back after every lost machine, in any fleet.
  The manual has a workaround: delete the marker, and restart the agent.
- **Test.** `FleetAgentTest.ExpectedFailureAMemberThatIsReplacedBeforeItsPeersCopyLeavesItsRecordsRetired`, which also runs the workaround.

## No former machine can take a member

- **Found by** the model that wrote the earlier fix, from its design.
- **Symptom.** Each machine with the records is removed, drained, full, or in the primary's failure domain, and the shard's lookups miss them.
- **Cause.** Only a member serves its machine's records.
- **Fix.** None was tried. It needs [a channel to every agent](../retired-connection-records.md#options).
- **Test.** `FleetAgentTest.ExpectedFailureRetiredRecordsStayOnAMachineThatTakesNoMember`.
