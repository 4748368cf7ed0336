# On a machine from another fleet, `lookup --fleet` was certain that nobody held a used port

- **Found by** an independent tester (a model), area: operator. 0.3.0 has it too.
- **Symptom.** A machine was removed from one fleet and joined another, and both had a shard of one name. A lookup there, for a time before it joined, exited with 1 and no warning.
- **Cause.** `lookup` assigns a retired trail to a shard by its directory's name. [The earlier fix](joined-machine-corrupts-catalog.md) discarded only the catalog.
- **Fix.** Before it joins, the agent moves the shards' directories, the catalog and its copy of the desired state to a hidden directory, which `lookup` reads only with `--directory`.
- **Under a new name,** as another independent tester (a model) found, the machine's old directory stayed in use. `lookup` now takes only holders from a machine directory whose stored file seems to be of another fleet: `LookupCommand.TheTrailsOfAMachineInAnotherFleetProveNothing`.
  Skipping it, the first fix, hid the own trails if the file was outdated: `AMachineThatSeemsToBeOfAnotherFleetStillNamesAHolder`. With such a file, a listing stays uncertain.
- **Tests.** `test_a_machine_from_another_fleet_changes_nothing` and `RemovedShardExporterTest.ContinuesAfterItsMachineHasJoinedAnotherFleet`.
- **Cost.** Such a machine does not join while its disk refuses the renames.
- **Limit.** A machine that changed fleets under an earlier release has no record of that. Move its old `retired*` directories away by hand.
